# Calls were equal whatever their arguments' names

- **Found by** the tester of the fixes to SQL, a model. 0.3.0 has it too.
- **Shown:** `GROUP BY` and `ORDER BY` took `make_interval(months => n)` for a column with `make_interval(days => n)`.
- **Cause:** DuckDB's comparison of two calls as written leaves the names out.
- **Fix:** it compares them (`zzz-written-expressions-differ-in-every-part.patch`). Bug 3347 has the rest of this kind.
- **Test:** tests/dialect/cases/equal_expressions.sql.
