# 396. Files with TIME and TIME_NS did not load together

- **Found by** the tester of connectors, a model, as a lead.
- **Shown:** two Parquet files with times in nanoseconds, as Polars writes them, got `42804` for a new table if only one
  used the last three digits. Microseconds got `22P02` in a `TIME_NS` column.
- **Cause:** each file gets the coarsest type that holds its values, and DuckDB neither unites the two types nor casts
  `TIME` to `TIME_NS`.
- **Fix:** it has that cast now (zoneless-time-casts-to-nanoseconds.patch), and a new table's column unites them in
  `TIME_NS` (src/load/sources/new_columns.cpp).
- **Test:** `test_times_of_both_units_share_a_column` in tests/integration/loads/test_load_values.py.
