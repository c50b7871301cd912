# 2767. No commit is acknowledged by a store that takes over 5 s (open)

- **Found by** an earlier tester, a model, as a lead. The test then showed it.
- **Shown:** at 5.5 s for each request, every commit got `40003`, for 180 s.
- **Cause:** a replica's check of its store counts for 5 s from when it was asked (`RecentCheck`). So each write first repeats
  both checks twice, and waits about 50 s. A slot and its seal then take longer than a commit's two minutes.
- **Wrong guess:** that the fixed 5 s of a write's first attempt were the cause. A timeout that followed the store did not make
  the test pass, and was taken out again. A fix may need it too.
- **Fix:** none. Those checks keep a replaced replica from writing to a restored store, and were not weakened for this.
- **Test:** the expected failure `test_commits_are_acknowledged_on_a_store_that_takes_over_five_seconds` in
  tests/integration/store/test_slow_store.py.
