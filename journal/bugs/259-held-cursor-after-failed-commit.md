# 259. A cursor `WITH HOLD` outlived a commit that failed

- **Found by** the tester of the record, a model.
- **Shown:** with a savepoint after it, it gave rows that were never committed.
- **Cause:** an error keeps the cursors from before the last savepoint, also when it has ended the transaction. A
  `COMMIT` that rolled back counted as a commit.
- **Fix:** both now count as a rollback.
- **Test:** `test_a_cursor_with_hold_ends_with_a_commit_that_fails` in tests/integration/sessions/test_tool_statements.py.
