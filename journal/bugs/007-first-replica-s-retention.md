# 7. Replica 0's retention beat the majority's

- **Found by** the tester of the log, a model.
- **Shown:** With `--retention 2s` on replica 0 alone, the past expired after 2 s.
- **Cause:** A replica only ever proposed its own settings, and the first one proposes.
- **Fix:** Heartbeats carry the settings, and the proposer logs those of the majority. A new database without a majority
  gets the longest retention and lease.
- **Test:** `test_the_retention_is_that_of_the_majority` in tests/integration/cluster/test_replica_flags.py. It can pass on
  6ad3da6, if another replica happens to propose, so the next test there raises the retention on a running cluster.
