# 376. An unread cursor's query ran inside the next statement

- **Found by** the tester of the clients' fixes, a model. It came from the fix of bug 324.
- **Shown:** its error failed a `SAVEPOINT`, and so the whole transaction. `SET statement_timeout` waited for it.
- **Cause:** bound queries started before every statement but a query, and their errors were that statement's.
- **Fix:** savepoints, `SHOW` and that setting start none, as a portal now knows the savepoint of its Bind. An error is
  kept for the portal's own Execute.
- **Left:** a write or another setting still waits until such a query has its first rows, and gets its timeout.
- **Test:** `test_an_unread_asyncpg_cursor_fails_and_delays_no_other_statement` in tests/clients/test_python.py.
