# 321. A cursor that failed could not be closed

- **Found by** the tester of clients, a model.
- **Shown:** after a failed `FETCH` or `MOVE` and `ROLLBACK TO`, `CLOSE` got `34000` and failed the transaction again.
- **Cause:** the error removed the cursor. PostgreSQL keeps its name.
- **Fix:** it lets its rows go and stays, and reading it gets `55000`. It holds no pin, and gives its name and room to a
  new cursor, for clients that never close it.
- **Test:** `test_a_cursor_that_failed_can_be_closed_but_not_read` and the next in tests/integration/sessions/test_savepoints.py.
