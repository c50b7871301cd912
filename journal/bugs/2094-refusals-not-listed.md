# Eight ordinary statements were refused, and the manual listed none

- **Found by** the tester of a user's work, a model.
- **Shown:** a quoted offset of `RANGE`, `'null'::jsonb::numeric` and six more got errors.
- **Cause:** the offset was read as a date, and the cast's rule skipped decimals, which DuckDB counts as incomplete
  types. The rest were never built.
- **Fix:** those two work. docs/sql.md lists the other six as missing.
- **Test:** tests/dialect/cases/clauses.sql.
