# 2249. An undone `RESTORE` lost the order, keys and summaries of a column

- **Found by** the tester of the operator's tools, a model.
- **Shown:** a restore to before a column existed took them, and undoing it brought back only the column.
- **Cause:** such options were restored only across a replacement.
- **Fix:** a column that comes back brings those that name it, and its comment. What has been declared since under the
  same name, or as the order or primary key, stays.
- **Test:** `test_an_undone_restore_brings_back_what_went_with_a_column` in
  tests/integration/versions/test_what_comes_back.py.
