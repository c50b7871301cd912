# 2231. A repeat with a `CREATE TEMP TABLE IF NOT EXISTS` that did nothing was another request

- **Found by** the tester of clients, a model.
- **Shown:** the exact repeat got `22023`.
- **Cause:** the commit recorded whether a temporary table had changed, and the repeat knew only whether one was meant.
- **Fix:** the commit records that one was meant, too.
- **Test:** `test_a_repeat_of_a_write_that_left_a_temporary_table_as_it_was_is_told_of_the_commit` in
  tests/integration/sessions/test_request_ids.py.
