# A whole row inside a row or `array_to_string` has DuckDB's text

- **Found by** the tester of the dialect's fixes, a model. 0.3.0 has it too.
- **Shown:** `ROW(ROW(t.*))` and `array_to_string(array_agg(t), '/')` show `{'g': 1, 's': a}` for PostgreSQL's `(1,a)`.
- **Cause:** not traced.
- **Fix:** none was tried yet.
- **Test:** expected to fail in tests/dialect/cases/clauses.sql.
