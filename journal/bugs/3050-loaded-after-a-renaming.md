# 3050. What a table loaded after its renaming was doubled under the old name

- **Found by** a tester, a model, as a lead. The fixer of files, a model, repeated it.
- **Shown:** `t` is renamed to `old`, which loads another object. After `CREATE TABLE t AS FROM old`, the older objects were in
  doubt, but `ONLY_NEW` loaded that one again.
- **Cause:** the name kept the record as it was at the renaming.
- **Fix:** that record follows its table until one with the name is filled (`EarlierTables::Following`).
- **Not taken:** following for ever, which would stop two tables that share a feed.
- **Test:** `test_what_a_table_loaded_after_its_renaming_is_in_doubt_under_the_old_name` and the next, in
  tests/integration/loads/test_rebuilds_and_nested_values.py.
