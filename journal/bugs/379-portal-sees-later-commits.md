# 379. A bound portal saw other sessions' later commits

- **Found by** the tester of the clients' fixes, a model. It is the rest of bug 324.
- **Shown:** an asyncpg cursor of a kept statement, as a transaction's first query, lacked rows that were deleted after
  its opening.
- **Cause:** only a description or an Execute took the transaction's snapshot.
- **Fix:** so does the Bind of a named portal.
- **Test:** `test_an_asyncpg_cursor_of_a_kept_statement_sees_no_later_commit` in tests/clients/test_python.py.
