# 711. A step of only the replicas' clocks hid commits

- **Found by** the author of bug 419's fix, a model, by reading.
- **Shown:** in an outage, a read at the replicas' new time missed the last commit.
- **Cause:** a coordinator learnt of a step from its own clock or from the log.
- **Fix:** a read by time asks the replicas. It is answered if a majority's clocks have kept up with the last slot, and know
  of no step that the log lacks. Otherwise it logs an empty command, which fails in an outage.
- **Cost:** one more round trip for each time that a statement names, so it needs a majority in an open transaction too.
- **Tests:** `ATimeMissesNoCommitIfOnlyTheReplicasClocksAreSetBack`, and tests/integration/versions/test_clock_steps.py.
