# A correction beside a large move costs a summary most of the table (open)

- **Found by** the tester of limits, a model.
- **Shown:** the two cost 0.5 CPU-seconds one after the other, and 7.3 in one step, or a whole build.
- **Cause:** a large step encloses all that has changed in one condition on the keys.
- **Tried:** [going halfway](../catching-up.md) parts such changes if they have commits of their own. Nothing was tried for one commit.
- **Test:** `test_a_correction_and_a_large_move_in_one_commit_need_no_build` in tests/integration/derived/test_lagging_summaries.py,
  which is expected to fail.
