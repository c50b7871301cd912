# 2581. `sys.derived` waited for a paused coordinator once for each summary

- **Found by:** the tester of the later fixes of plans, a model. The fix of
  [2505](2505-a-builds-error-is-on-one-coordinator.md) caused it, and it was never released.
- **Seen:** 11 s for 12 summaries, past a timeout of 300 ms. Also, an error stayed after its rows were deleted and the
  summary was built.
- **Cause:** each set had its own call, whose wait ignored a cancel. A failure was kept under its first source, which a
  correction replaces.
- **Fix:** the wait ends with its statement, and after a silence nobody is asked for 10 s. A set with nothing left to
  build forgets its failures, unless clones share it.
- **Test:** `test_a_silent_coordinator_is_not_awaited_for_each_summary` and
  `test_each_coordinator_tells_why_a_build_has_failed` in tests/integration/derived/test_upkeep_apart.py.
- **Cost:** for those 10 s, `sys.derived` shows only its own coordinator's errors.
