# A subquery outside a branch fails though no row reads it (open)

- **Found by** the fixer of the engine, a model, among the neighbours of bug 2117.
- **Shown:** `UPDATE t SET c = (SELECT max(code::int) FROM codes) WHERE ...` gets `22P02` although no row matches. So does
  such a subquery in a select list, or after an `OR` that is always true. PostgreSQL 18 never runs it.
- **Cause:** an uncorrelated subquery runs before any row. Only those in branches are left out of a second run.
- **Plain SQL meets it,** as the tester of the fixes to SQL showed: a share of `count(*)` in such a subquery fails on a day without
  rows. So it stays a bug, after it had briefly been listed as a limit.
- **Fix:** none was built. Treating every subquery as those in branches would mend it, but each statement that fails for any bad
  value would then run once more for each of its subqueries.
- **Test:** expected to fail in tests/answers/guards.sql.
