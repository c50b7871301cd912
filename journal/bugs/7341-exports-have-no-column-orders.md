# 7341. Other readers find no bounds for the texts of a Parquet export

- **Found by** the tester of reports, a model, with bug 7062.
- **Cause:** DuckDB 1.4.4 writes an export's footer, without `column_orders`. Signed integers also get the older fields, but texts, binary values, UUIDs and
  unsigned integers do not. No value is misread.
- **Open.** It needs a patch of DuckDB's writer, which was not tried.
- **Test:** `test_other_readers_find_the_bounds_of_exported_texts` in tests/integration/loads/test_exports_for_others.py is expected to fail.
