# 287. A changed table's replacement by its own clone was skipped

- **Found by** the tester who recorded clients' requests, a model.
- **Shown:** `UNDROP` then gave an older table, or `42P01`.
- **Cause:** the fix of bug 97 staged nothing, since the drop would have taken the clone's source.
- **Fix:** a draft keeps the table that it last dropped as it was, for a clone that replaces it.
- **Test:** `test_a_changed_table_may_replace_itself_by_its_clone` in tests/integration/writes/test_table_options.py.
