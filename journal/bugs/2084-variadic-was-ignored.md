# `VARIADIC` was ignored

- **Found by** the tester of the dialect, a model.
- **Shown:** `concat_ws('/', VARIADIC tags)` took the array for one argument.
- **Cause:** DuckDB's transformer never reads that field.
- **Fix:** it is refused, and the manual lists it.
- **Test:** tests/dialect/cases/clauses.sql.
- **Also tried:** `ONLY`, `USING >`, `INHERITS`, `PARTITION BY`, `ON COMMIT`, `WITH NO DATA`, identity columns and a
  join's `USING ... AS`. Each has PostgreSQL's meaning or is refused.
