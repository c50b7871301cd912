# An aggregate whose argument is a subquery of outer columns stays in its own query

- **Found by** the tester of the engine's fixes, a model. 0.3.0 has it too.
- **Shown:** `SELECT (SELECT array_agg(DISTINCT (SELECT t.g))) FROM t` gives a row for each of `t`. PostgreSQL aggregates over `t`.
- **Cause:** DuckDB moves an aggregate outwards only if its arguments fail to bind where it is written. A subquery finds outer
  columns by itself, and so never fails. If another argument did, the subquery moved along, bound for the wrong depth, which gave
  `42803` or `XX000`.
- **Fix:** in `postgres`, an aggregate that has read outer columns and none of its own is put back as it was written, and
  bound again by the next query (`zzz-outer-aggregates-look-into-subqueries.patch`). Views of earlier releases keep their meaning.
- **The rest:** in `HAVING`, such a subquery of a column that is not grouped got `42803` before its aggregate could move. That
  column is now refused only once all of `HAVING` is bound.
- **Test:** tests/dialect/cases/outer_aggregates.sql, and tests/dialect/test_scopes.py for what stays refused.
