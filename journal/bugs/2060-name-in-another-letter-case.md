# A name found one that differs in letter case

- **Found by** the tester of the dialect, a model.
- **Shown:** `GROUP BY "Day"` grouped by `day`, and a `DELETE` with `NOT EXISTS (... WHERE sale = id)` took all rows
  when the inner table had a column `"ID"`.
- **Cause:** DuckDB takes the first scope with a match in any letter case, for columns, result names, `WITH` tables and
  `NATURAL JOIN`.
- **Fix:** `MatchInPostgres` says what PostgreSQL would find in one scope, and a scope passes a name on if an outer one
  has a better match. DuckDB's wider search counts only where PostgreSQL's finds nothing. planner/postgres_names.hpp, in
  `written-without-lateral-and-other-scopes.patch`, states the order.
- **Test:** tests/dialect/cases/scopes.sql.
- **Not chosen:** binding strictly, and again leniently after an error. A view would then have meant one thing or
  another by the statement that reads it.
- **Cost:** two nested `WITH` tables, or two shared columns of a join, that differ only by case are refused. The fix caused
  bugs 2564 and 2567, whose fixes refuse more.
