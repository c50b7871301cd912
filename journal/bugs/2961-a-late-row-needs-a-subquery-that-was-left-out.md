# A late row needs a subquery that was left out

- **Found by** the tester of the fixes to repeats and parameters, a model.
- **Shown:** the client got the stand-in's error, `a row needs subquery 9 of its branch`.
- **Cause:** the fix of bug 2117 runs the statement again, which it cannot once rows have been given.
- **Fix:** such a statement gets the first run's error, as in 0.3.0. That is right if the row needs the failing subquery,
  and what is left of bug 2117 if it needs a sound one. Holding rows back was not tried.
- **Test:** two in tests/integration/sessions/test_jobs_and_late_rows.py, of which one is expected to fail.
