# An aggregate whose argument is a subquery of outer columns stays in its own query

- **Found by** the tester of the engine's fixes, a model. 0.3.0 has it too.
- **Shown:** `SELECT (SELECT array_agg(DISTINCT (SELECT t.g))) FROM t` gives a row for each of `t`. PostgreSQL aggregates over `t`.
- **Cause:** not traced.
- **Fix:** none was tried yet.
- **Test:** expected to fail in tests/dialect/cases/clauses.sql.
