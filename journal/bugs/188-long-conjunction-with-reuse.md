# 188. With result reuse, a long chain of `AND` took quadratic time

- **Found by** restoring a test that had been cut down from running 32,000 conditions to only planning them.
- **Shown:** 16,000 conditions on a table of ten rows got `53200` on a coordinator of 2 GB. With `result_reuse = off`,
  twice as many were answered.
- **Cause:** to prove a condition true of a whole file, the files were searched by all the conditions, once for each.
- **Fix:** past 256 conditions none is proved, so all are part of each file's key.
- **Cost:** such a query shares no kept work with one that has other constants.
- **Test:** `test_long_chains_of_conditions_run_in_linear_time` in tests/integration/limits/test_bounded_statements.py. It and
  the timeout's test of a list of 3 million had been cut down since they do not fit in 384 MB; they now have a cluster
  of their own.
  The chains run with 16,000 terms, since 32,000 take each worker to its 2 GB.
