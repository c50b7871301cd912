# 49. An error after a savepoint closed older cursors

- **Found by** the tester of writes, a model.
- **Shown:** `34000` at the `FETCH` after `ROLLBACK TO`.
- **Cause:** every error removed every portal.
- **Fix:** those from before the last savepoint stay. The one that was being read is closed, also `WITH HOLD`, since
  rows that failed to encode have left it.
- **Test:** `test_a_cursor_outlives_an_error_after_a_savepoint` and `test_a_cursor_that_lost_rows_gives_no_more` in
  tests/integration/cluster/test_truthful_reports.py.
