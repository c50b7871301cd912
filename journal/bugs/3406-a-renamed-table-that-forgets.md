# 3406. What a renamed table loads after it forgot is doubled under the old name

- **Found by** the tester of the fixes to loads and repeats, a model.
- **Shown:** `t` is renamed to `old`, which forgets an object, is restored, or is replaced by a query. Then it loads another.
  After `CREATE TABLE t AS FROM old`, `ONLY_NEW` loads that one again.
- **Cause:** `EarlierTables::Following` stops at those steps. It is the rest of bug 3050.
- **Fix:** none has been tried.
- **Test:** `test_what_a_renamed_table_loaded_while_it_forgot_is_not_doubled` in
  tests/integration/loads/test_reloads_and_streams.py, which is expected to fail.
