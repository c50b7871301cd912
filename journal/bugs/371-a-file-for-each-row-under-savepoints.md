# 371. Under a driver's savepoints, each inserted row got a file

- **Found by** the tester of connectors, a model.
- **Shown:** psqlODBC on its defaults wrote 12 rows a second at a store's usual latency, and got `54000` past 100,000.
- **Cause:** a savepoint knew only whether rows were held, so they were written before any more came (bug 274).
- **Fix:** a savepoint counts the buffers before it. Later rows go into others, which are joined once it is released.
  The transaction knows where each buffer was staged, so no mark needs renewing.
- **Left:** a driver that releases none, as JDBC's `autosave` does by default, still makes a file for each statement.
  Any of them may be rolled back to.
- **Changed test:** `test_rows_before_a_savepoint_outlast_a_silent_store` let a second row meet the silent store. Such a
  row no longer writes the first, so it is now a NULL, which does.
- **Test:** `test_rows_share_a_file_under_a_savepoint_for_each` and the next, in tests/integration/sessions/test_savepoints.py.
