# `t.*` in `GROUP BY` or `ORDER BY` meant `ALL`

- **Found by** the tester of reports, a model.
- **Shown:** `GROUP BY s.*` gave one row, and `ORDER BY s.*` sorted by the selected columns.
- **Cause:** DuckDB's tests for `ALL` ignore the star's table.
- **Fix:** in any key, src/sql/dialect/names.cpp makes it the table's whole row.
- **Test:** tests/dialect/cases/scopes.sql.
- **Cost:** as in PostgreSQL, `SELECT s.name ... GROUP BY s.*` gets `42803`.
