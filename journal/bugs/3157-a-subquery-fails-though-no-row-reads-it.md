# A subquery outside a branch fails though no row reads it (open)

- **Found by** the fixer of the engine, a model, among the neighbours of bug 2117.
- **Shown:** `UPDATE t SET c = (SELECT max(code::int) FROM codes) WHERE ...` gets `22P02` although no row matches. So does
  such a subquery in a select list, or after an `OR` that is always true. PostgreSQL 18 never runs it.
- **Cause:** an uncorrelated subquery runs before any row. Only those in branches are left out of a second run.
- **Plain SQL meets it,** as the tester of the fixes to SQL showed: a share of `count(*)` in such a subquery fails on a day without
  rows. So it stays a bug, after it had briefly been listed as a limit.
- **Fix:** every uncorrelated subquery is now left out of a second run, as those in branches are, and comes back if a row asks for it.
  Once all are back, the first error is given without a last run. Of 184 reads and writes, the 60 that got such an error now answer as PostgreSQL does.
- **What failed:** doing so without a bound. A failing statement with 100 subqueries took 51 s in place of 0.45 s.
- **Still open:** once eight subqueries have been read, all others outside branches come back at once, and an unread one fails as before.
- **Cost:** a statement with subqueries that meets a bad value runs up to nine more times. That one now takes 1.0 s.
  Where PostgreSQL's plan reads a subquery before another condition rejects the row, it fails and Varve may answer.
- **Test:** the last three cases of tests/answers/guards.sql, of which the last is expected to fail.
