# A late row needs a subquery that was left out

- **Found by** the tester of the fixes to repeats and parameters, a model.
- **Shown:** the client got the stand-in's error, `a row needs subquery 9 of its branch`.
- **Cause:** the fix of bug 2117 runs the statement again, which it cannot once rows have been given.
- **Fix:** a run that lacks a subquery gives no row before it has come to its end (`Execution::FindNeededSubqueries`). It holds
  16 MB of them. A larger result is dropped, and computed once more with the subqueries that it turned out to need.
- **Cost:** only statements whose first run met a bad value pay: their first row comes late. If a random choice makes the last
  run need yet another subquery, it gets the first run's error.
- **Test:** three in tests/integration/sessions/test_jobs_and_late_rows.py.
