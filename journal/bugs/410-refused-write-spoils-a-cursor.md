# 410. A write that was refused with `25P02` spoiled an unread cursor

- **Found by** the tester of the fixes, a model. It came from the fix of bug 376.
- **Shown:** after the rollback to a savepoint, the first fetch of an older cursor got `25P02`.
- **Cause:** bound queries were started before a write in a failed transaction too, and kept the refusal as their error.
- **Fix:** none is started there, since nothing can change its answer.
- **Test:** `test_a_write_in_a_failed_transaction_spoils_no_unread_asyncpg_cursor` in tests/clients/test_python.py.
