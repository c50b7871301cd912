# A subquery's table alias hid an outer column

- **Found by** the tester of the dialect, a model.
- **Shown:** in `EXISTS (SELECT 1 FROM unnest(...) day (holiday) WHERE holiday = day)`, `day` was the inner table's row.
- **Cause:** DuckDB tries a scope's whole rows before the next scope's columns.
- **Fix:** a whole row ranks below a column in the search of bug 2060.
- **Test:** tests/dialect/cases/scopes.sql.
- **Cost:** none.
