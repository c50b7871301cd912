# 4425. In `duckdb`, `row_to_json` refused a row with a `char(n)`

- **Found by** the tester of clients, a model.
- **Shown:** `row_to_json(t)` got `0A000`. So did `array_to_json`, `json_quote`, `json_object` and `json_array` of such a row or array.
  0.3.0 answered them all.
- **Cause:** an array or a row with a `char` may only go to a function whose `TextRoute` is listed. In `postgres` these calls become
  `pg_to_json`, which is. DuckDB's own were not.
- **Fix:** they are listed. The last three take a `char` on its own without its padding, as in 0.3.0.
- **Left:** other unlisted functions of DuckDB, such as `struct_insert`, still refuse such a row. Cast its fields to `text`.
- **Test:** `test_duckdb_makes_json_of_rows_and_arrays_that_hold_a_char` in tests/dialect/test_choice.py.
