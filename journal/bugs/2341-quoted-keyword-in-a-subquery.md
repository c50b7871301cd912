# In a subquery, an outer column `"user"` was the session's user

- **Found by** the fixer of the dialect, a model.
- **Shown:** `SELECT (SELECT "user" FROM kept) FROM t` gave `varve`.
- **Cause:** DuckDB tries such words as functions before it tries outer queries.
- **Fix:** an outer query's column goes first.
- **Test:** tests/dialect/cases/scopes.sql.
- **Cost:** none.
