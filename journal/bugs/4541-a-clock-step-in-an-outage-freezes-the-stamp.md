# 4541. A step back of the clock in an outage freezes a commit's time

- **Found by** the tester of the log's fixes, a model. It is a remainder of [4270](4270-a-late-commit-keeps-its-early-time.md), and 0.3.0 has it too.
- **Shown:** the store refused a slot for 7 s, and after 3 s the clock went back by 3 s. A read late in the outage gave one row. Afterwards, `AT`
  that read's time gave two, and no `22023`. That was so in four runs of four, and in none of three without the step. If the step comes before
  all replicas offer the commit, it shows only in some runs.
- **Cause,** by reading: `Replica::StampAgain` does nothing while `set_back_to_` is set, which lasts until a slot lands. So each try keeps
  the stamp from before the step, also once the clock has passed it again.
- **Still open.** It was found at the end of the round, and no fix was tried.
- **Test,** expected to fail: `test_a_time_in_an_outage_gives_what_a_read_gave_after_the_clock_went_back` in
  tests/integration/store/test_reads_beside_a_troubled_store.py. It is not strict, since on a slow machine a replica may step in only after the step.
  Its clock begins ahead and is corrected. With one that fell behind the kernel's, five copies on a core took 110 s instead of 32, probably because timed waits spun.
- **Fixed in 0.5.0:** such a time [is refused](../times-in-doubt.md), and the test passes.
