# 391. A commit wrote a file for each savepoint that was never released

- **Found by** the tester of savepoints and repeats, a model. It came from the fix of bug 371.
- **Shown:** 15 such inserts made a `COMMIT` time out at 600 ms, with 50 ms of latency.
- **Cause:** each savepoint kept its buffer, also when none could be rolled back to.
- **Fix:** the commit joins them first.
- **Left:** a query, or a 17th buffer, still writes them one after another.
- **Test:** `test_a_commit_joins_the_rows_of_savepoints_that_were_never_released` in
  tests/integration/sessions/test_savepoints.py. The next has a valid row meet a silent store, which that tester found missing
  after the test was changed for bug 371.
