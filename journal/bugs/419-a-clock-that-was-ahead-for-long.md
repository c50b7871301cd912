# 419. A clock that was ahead for longer than its offset hid commits from reads by time

- **Found by** the tester of recent fixes, a model. It came from the fix of bug 370.
- **Shown:** the clock was 130 s ahead for 140 s. After its correction, `AT (TIMESTAMP => now)` lacked an acknowledged
  row.
- **Cause:** only a clock that came back into a skipped stretch was noticed.
- **Fix:** a step back of over 2 minutes, and no longer than some jump before it, makes the stretch that comes twice
  ambiguous.
- **Cost:** a long stop looks like a jump. If right clocks are wrongly set back after one, times in that stretch get
  `22023` too. Versions, and the times in `sys.history`, still work.
- **Tried:** doing so after any step back. Then one clock that is wrongly set back by an hour refuses that hour's times,
  which had been answered rightly, and `TimestampsRiseAndAnAnsweredTimeStaysAnswered` fails.
- **Open:** a clock that was ahead from the database's start, or drifted there, has no jump. The log then holds the same
  readings as for a right clock that is wrongly set back, where the old answers must stay.
- **Tests:** `RetentionTest.RefusesTheTimesThatComeAgainAfterAClockWasAheadForLong` in
  tests/unit/catalog/retention_test.cpp, and for what is open
  `test_a_read_by_time_misses_no_commit_once_a_clock_that_began_ahead_is_corrected` in
  tests/integration/versions/test_clock_steps.py.
