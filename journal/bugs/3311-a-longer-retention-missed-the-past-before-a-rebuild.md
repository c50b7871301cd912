# 3311. A longer retention missed the past before a rebuild

- **Found by** the tester of the operator's tools, a model.
- **Shown:** after `CREATE OR REPLACE` or `UNDROP`, `SET (retention = '30d')` left the earlier versions to expire after the old 4 s.
- **Cause:** those belong to a dropped table, which went by its own retention.
- **Fix:** a change of retention is noted in all the tables that this one succeeds, and each keeps the longer of that and its own.
  A later, shorter one takes it back. Only this release's writes do so, so the log replays as it did.
- **Not chosen:** following the heir's retention in each round. A table whose retention was set to 0 to erase it would then
  be kept by a replacement that merely has the default.
- **Cost:** a checkpoint has one more field, and such a change goes through all tables once.
- **Test:** `test_a_new_retention_reaches_the_past_before_a_rebuild` in tests/integration/store/test_leftovers.py.
