# 29. A repeated `DROP TABLE IF EXISTS` ran again

- **Found by** the tester of clients, a model.
- **Shown:** the repeat of a job dropped its table, and skipped the steps that fill it.
- **Cause:** a write without operations returned before its ID was recorded.
- **Fix:** with an ID it commits all the same.
- **Test:** `test_a_write_that_changed_nothing_is_remembered` in tests/integration/sessions/test_request_ids.py.
- **Cost:** such a write makes a version, whose row in `sys.history` has no operation.
