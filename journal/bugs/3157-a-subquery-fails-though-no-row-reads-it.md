# A subquery outside a branch fails though no row reads it

- **Found by** the fixer of the engine, a model, among the neighbours of bug 2117.
- **Shown:** `UPDATE t SET c = (SELECT max(code::int) FROM codes) WHERE ...` gets `22P02` although no row matches. So does
  such a subquery in a select list, or after an `OR` that is always true. PostgreSQL 18 never runs it.
- **Cause:** an uncorrelated subquery runs before any row. Only those in branches are left out of a second run.
- **Fix:** none was tried. Treating every subquery so would mend it, but each failing statement would then run once more for each.
- **Test:** expected to fail in tests/answers/guards.sql.
