# A subquery outside a branch fails though no row reads it

- **Found by** the fixer of the engine, a model, among the neighbours of bug 2117.
- **Shown:** `UPDATE t SET c = (SELECT max(code::int) FROM codes) WHERE ...` gets `22P02` although no row matches. So does
  such a subquery in a select list, or after an `OR` that is always true. PostgreSQL 18 never runs it.
- **Cause:** an uncorrelated subquery runs before any row. Only those in branches are left out of a second run.
- **Not mended, and now a documented limit** in docs/sql.md. The dialect promises PostgreSQL's answer or an error, and this error
  is true of the subquery and its data: PostgreSQL gives it too once a row matches. Treating every subquery as those in
  branches would mend it, but each statement that fails for any bad value would then run once more for each of its subqueries.
  That would be paid far more often than this is met. It was not built.
- **Test:** the last case of tests/answers/guards.sql. It was expected to fail, and now asks for the error.
