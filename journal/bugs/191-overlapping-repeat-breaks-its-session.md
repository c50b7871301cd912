# 191. A repeat that overlapped its first try left its session with `3F000`

- **Found by** the tester of the fixes to writes and the past, a model.
- **Shown:** if the request made the session's first temporary table, every later query failed until `DISCARD ALL`. In a
  session that had others, the new table was missing.
- **Cause:** the log answered the commit as a repeat and applied nothing, but `Session::CommitWrites` went on as if it
  had.
- **Fix:** a repeat that the log finds ends as one that the coordinator finds, and keeps its new temporary tables.
- **Test:** `test_a_repeat_that_overlaps_its_first_try_keeps_its_temporary_tables` in
  tests/integration/sessions/test_request_ids.py.
