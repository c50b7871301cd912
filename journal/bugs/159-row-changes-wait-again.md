# 159. Without a majority, row changes took 40 s to fail

- **Found by** the tester of the log, a model.
- **Shown:** 30 to 40 s for an `UPDATE`, and 20 s for a read by time.
- **Cause:** the coordinator's failure to name a file counted as the asking worker's, so others tried. The read was also
  tried twice.
- **Fix:** when such a wait for the log fails, it cancels its statement with that error.
- **Test:** `test_without_a_majority_statements_wait_once_and_logins_are_refused` in tests/integration/limits/test_waits.py.
