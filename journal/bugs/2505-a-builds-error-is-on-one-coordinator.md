# 2505. Only one coordinator's `sys.derived` had the error of a failed build

- **Found by:** the tester of the fixes of plans, a model.
- **Seen:** NULL on the coordinator that had not tried the build. Since [2015](2015-a-readers-view-fails-optimize.md),
  `OPTIMIZE` does not tell it either.
- **Cause:** failures are kept in the memory of the coordinator that builds.
- **Fix:** for files that do not cover their table, `sys.derived` asks the other coordinators. The log would keep an
  error across restarts, but also any value that it quotes.
- **Test:** `test_each_coordinator_tells_why_a_build_has_failed` in tests/integration/derived/test_upkeep_apart.py.
- **Cost:** a call for each such row, which waits a second for a silent coordinator.
