# 3406. A name lost sight of a renamed table that forgot an object

- **Found by** the tester of the fixes to loads and repeats, a model.
- **Shown:** as bug 3050, if that table's job had `FORGET_DELETED`, or it was restored or replaced by a query.
- **Cause:** the name had one record, which could either follow the table or keep what that took back.
- **Fix:** it has one of each, and the first also follows a replacement.
- **Test:** `test_what_a_renamed_table_loaded_while_it_forgot_is_not_doubled` in
  tests/integration/loads/test_reloads_and_streams.py.
