# 234. A coordinator's hanging disk left a client waiting past its timeout

- **Found by** a tester, a model, as a lead; reproduced by a developer, a model, with a pipe in place of a scratch file.
- **Shown:** an `INSERT` with a timeout of 5 s had not ended after 120 s.
- **Cause:** a thread that waits in the kernel sees no cancel, and only that thread answers the client.
- **Fix:** once a statement has worked on for 30 s after its cancel, the coordinator shuts its socket. The client sees a
  lost connection, as with a lost coordinator. When the thread comes back, it finds the statement canceled. This also
  bounds the client's wait for one function's work on a huge value.
- **Limits:** the thread stays taken until the disk answers. For the node's own log, see [bug 289](289-log-on-a-hanging-disk.md).
- **Test:** the first in tests/integration/failures/test_troubled_coordinator.py.
