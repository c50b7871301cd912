# 354. `table_changes` over an empty range had today's columns

- **Found by** the tester of the core, a model.
- **Shown:** an incremental job got `42703` or `42P01` when nothing had been committed, if the table had changed since.
- **Cause:** parameters for the versions are described by an empty range, so every such range looked at the present.
- **Fix:** only one at the present does, or one whose table has expired or did not exist yet.
- **Test:** `test_an_empty_range_has_the_columns_of_its_version` in tests/integration/versions/test_table_changes.py.
