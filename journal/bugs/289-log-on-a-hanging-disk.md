# 289. With a hanging disk, one log line stopped the whole coordinator

- **Found by** the tester of nodes, a model. It is the rest of bug 234.
- **Shown:** once a statement had taken over 10 s, a warm query waited 54 s for a frozen disk, and no timeout held.
- **Cause:** a line was written by whoever logged it, here on the event loop and under the lock that all statements need.
- **Fix:** in every role, a thread of its own writes the log. Whoever logs waits for it for up to 100 ms, and not at all
  while it is behind. So on a sound disk a crash still loses no line, which a plain queue would.
- **Cost:** a thread in each node. Past 1 MB of waiting lines, later ones are dropped, and a line says how many.
- **Test:** `test_a_log_that_hangs_holds_up_no_statement` in tests/integration/failures/test_troubled_coordinator.py.
