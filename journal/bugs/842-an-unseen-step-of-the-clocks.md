# 842. A step of the clocks that no majority sees hides commits from reads by time

- **Found by** the author of bug 419's fix, a model, by reading.
- **Shown:** with clocks 4 s ahead, a row was committed and the cluster stopped. The clocks were corrected, and it started 5 s
  later. A read at the true time of the acknowledgement lacked the row. Without the stop, the same test passes.
- **Cause:** a step is logged only while a majority is in touch and its clocks are behind the log. Once they have caught up,
  it looks like a shorter stop.
- **Open.** Only times in the stretch that came twice are wrong. Reads by version and of the present are right.
- **Not tried:** logging each replica's boot ID and boot clock. That would show such a step, but not across a reboot.
- **Not a bug:** a step of up to 1 s is never logged, since clocks differ. After one of 1 s, reads at the acknowledgement's time
  and 0.5 s later lacked the row, and one at 1 s later had it. The manual states that precision.
- **Test:** one case in tests/integration/versions/test_clock_steps.py is expected to fail.
