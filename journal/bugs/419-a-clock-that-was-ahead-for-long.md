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
- **What that left:** a clock that was ahead from the database's start, or drifted there, has no jump. Steps of under 2
  minutes hid commits too, and so did any step until the next slot showed it, or for good if the clock had caught up by then.
- **Second fix:** what was tried is now the rule, from a step of 1 s. The log cannot tell which clock was right, and a
  refusal is no wrong answer, so that test now expects one. Replicas log their lowest reading unasked, also after an outage.
- **Limits:** times are exact only to that second. A step leaves no trace if no majority of the replicas is in touch
  from the step until their clocks have caught up (bug 842). Bugs 711 and 712 followed.
- **Tests:** `ATimeAfterTheClocksAreSetBackNeverMissesAnEarlierCommit` in the simulator, and
  tests/integration/versions/test_clock_steps.py.
