# 2914. A whole row inside a row or `array_to_string` had DuckDB's text

- **Found by** the tester of the dialect's fixes, a model. 0.3.0 has it too.
- **Shown:** `ROW(ROW(t.*))` and `array_to_string(array_agg(t), '/')` showed `{'g': 1, 's': a}` for PostgreSQL's `(1,a)`. So did
  a row that came through a correlated subquery, `VALUES`, `unnest` in `FROM`, a union's second side or a cast to `text[]`.
- **Cause:** to DuckDB a whole row is a struct like any other. The search for those had its own short list of operators,
  looked only through arrays, and did not enter lambdas.
- **Fix:** it uses `ColumnFacts`, as places do, and knows rows by their fields' names at any depth (`results.cpp`). `t.*` is the
  row in a cast or comparison too, and the fields of `ROW(t.*)` have no names.
- **Test:** tests/dialect/cases/whole_rows.sql.
