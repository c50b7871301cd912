# 2912. `max` of a `varchar` stayed a `varchar`

- **Found by** the tester of the fixes to the dialect, a model.
- **Shown:** `code = (SELECT max(label) ...)` ignored trailing spaces, and `pg_typeof` said `character varying`.
- **Cause:** it counted as a choice among its values, but PostgreSQL has only a `max` of `text`.
- **Fix:** `min` and `max` give `text`, unless of a `char`.
- **Test:** tests/dialect/cases/typed_arrays.sql.
