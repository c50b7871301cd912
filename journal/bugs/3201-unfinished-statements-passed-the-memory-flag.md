# 3201. What idle clients left unfinished passed the memory flag

- **Found by** the fixer of nodes, a model, from a lead.
- **Shown:** under a flag of 256 MB, 100 idle connections held 423 MB in unnamed portals that had not run, and 827 MB in messages
  that lacked their last byte. Unnamed texts filled the node too.
- **Cause:** the first were bounded only for each connection, and the bound of messages was 1 GiB under any flag.
- **Fix:** before a connection waits for its client, whatever has no share yet takes one of a quarter of the memory. Without
  room it drops its trees, and then ends with `53200`. One alone always fits, and small ones get a sixteenth more. Long
  messages have a quarter too.
- **Not chosen:** a check at Sync, which a client need not send, or at Parse, which would refuse statements that run at once.
- **Cost:** under 4 GB, fewer long messages can arrive together.
- **Test:** `test_what_idle_clients_leave_unfinished_is_bounded` in tests/integration/limits/test_prepared_memory.py.
