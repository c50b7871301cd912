# 4630. The independent check resized a warehouse within an earlier write's batch

- **Found** by a failed run of CI. Its closing `ALTER WAREHOUSE` got `25P01`, which the checker took for a breach.
- **Cause:** the test's own. Its last client sent a write through one coordinator and repeated it through the other. Each session's next statement
  was then the same `ALTER`. [The manual](../../docs/settings.md) takes that for the rest of a batch, which only one try may commit. By the client's odds,
  that befell about one run in twenty. The same four statements by hand give it every time.
- **Fix:** the client resets its ID before a resize, as the manual says, and as it already did before its other writes without one. The checker, the faults,
  the seeds and the limits are unchanged, and `25P01` is still a breach.
- **Elsewhere:** the fault harness's writes without an ID each have their own text, or follow a `SET`, which ends a batch.
- **Checked** by a reviewer, a model, who read the record and found the test wrong and the new one as strict. That rests on today's manual: 0.3.0 had no such rule.
- **Test:** `test_a_run_under_faults_keeps_every_promise`, which showed it only sometimes.
