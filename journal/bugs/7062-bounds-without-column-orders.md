# 7062. Table files had bounds without `column_orders`

- **Found by** the tester of reports, a model.
- **Shown:** pyarrow found no bounds in any column of a table file, so it could skip no row group.
- **Cause:** Parquet leaves `min_value` and `max_value` undefined unless the footer names each column's order.
- **Fix:** the footer names them. Files that exist keep theirs, and exports have another writer (7341).
- **Cost:** 4 bytes for each column of a file.
- **Test:** `test_other_readers_see_the_values` in tests/integration/loads/test_file_format.py checks the bounds that pyarrow finds against the values,
  for the columns that are not nested.
