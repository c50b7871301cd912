# 2744. A Parquet column filled another one

- **Found by** the tester of loads and clients, a model.
- **Shown:** with `price`, `Price` and `price_1` in a file, the table's `price_1` got `Price`.
- **Cause:** DuckDB's reader adds a suffix to such a name. Bug 2135 had mended that only for Iceberg.
- **Fix:** both take their names from the footer, so such a column is given twice (`42701`) or ignored.
- **Test:** `test_a_parquet_column_that_differs_in_case_fills_no_other` in
  tests/integration/loads/test_odd_names_and_values.py.
