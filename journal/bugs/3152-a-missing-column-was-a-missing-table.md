# A missing column in a subquery was reported as a missing table

- **Found by** the fixer of the engine, a model, from a lead.
- **Shown:** `(SELECT s.nothing FROM t s)` got `42P01`, with the outer tables as candidates, in place of `42703`.
- **Cause:** the binder tries each outer query in turn, and kept the last one's error.
- **Fix:** an error about a table that was found outlasts that (`zz-missing-column-names-its-own-table.patch`).
- **Test:** tests/answers/subqueries.sql.
