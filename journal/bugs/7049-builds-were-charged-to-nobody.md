# 7049. The history left out the CPU of `OPTIMIZE` and `VACUUM`

- **Found by** the tester who followed the manual for a week, a model.
- **Shown:** three `OPTIMIZE`s took 1,630 ms of a worker's CPU, and showed 0 ms.
- **Cause:** each build runs as a job that is not listed, and counted only in a metric.
- **Fix:** a job adds its workers' CPU to the statement whose cancel would end it. What jobs compute on the
  coordinator's other threads is still only in the metric.
- **Cost:** each job looks once through the running statements.
- **Test:** `test_the_statement_is_charged_for_the_builds_that_it_waits_for` in
  tests/integration/derived/test_upkeep_of_statements.py.
