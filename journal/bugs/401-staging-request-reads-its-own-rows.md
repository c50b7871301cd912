# 401. A repeat did not bring back discarded rows that it also cleaned or counted

- **Found by** the tester of the fixes, a model. It is the rest of bug 390.
- **Shown:** as there, once the staging request had a `DELETE ... WHERE id IS NULL`, or logged a count.
- **Cause:** any request that read a table passed for one that had taken its rows.
- **Fix:** a commit has one of four effects on the rows that a table had: none, amends, discards or takes. One that adds rows has
  none, though it reads them. An amendment is made again after the rows that it changed. A repeat that would build on other
  rows than its own leaves a stand-in.
- **Measured:** random jobs that stage, clean, fail, discard and move three days stored wrong rows in 31 of 54 runs
  before, and in none of 212 after.
- **Cost:** a job of several requests that is run again in its session ends with a stand-in in 12 of 386 random runs, for 9 of 383.
- **Test:** `test_a_repeat_brings_back_the_discarded_rows_that_it_also_cleans_or_counts` and the next, in
  tests/integration/sessions/test_request_ids.py.
