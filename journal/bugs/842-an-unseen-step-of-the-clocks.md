# 842. A step of the clocks that no majority saw hid commits from reads by time

- **Found by** the author of bug 419's fix, a model, by reading.
- **Shown:** with clocks 4 s ahead, a row was committed and the cluster stopped. The clocks were corrected, and it started 5 s
  later. A read at the true time of the acknowledgement lacked the row. A running cluster did the same if its log had been idle
  for longer than the step.
- **Cause:** the clocks were compared with the last slot's time, as if no time had passed since.
- **Fix:** they are compared with that time plus what has passed by any other clock. Each slot records the origins of the replicas'
  boot clocks, by boot ID, and of the store's clock, from the `Date` of the read lease's renewals. So no request is added.
- **Cost:** about 90 bytes a slot. A store whose clock jumps ahead, or a pause of a majority's clocks, looks like a step back.
  That refuses a stretch of the same length before the last slot.
- **Found on the way:** seed 5854 of `meta-chaos` refused a time though two clocks were behind only in turn. A step now needs
  heartbeats that were sent after it was first suspected.
- **Rejected:** refusing whenever the store's time differs from the log's. A store that is always 5 s behind would refuse every
  time in a table that is loaded each second. Only its pace counts.
- **What no rule can see.** Take two runs. In one, all clocks are right, and all hosts are off for 1 s. In the other, all
  clocks, the store's too, are 4 s ahead; the hosts are off for 5 s, and boot with right clocks. Every reading and every stored byte
  is the same in both, so any program answers both alike. It could refuse in the second only by refusing after every reboot, and
  for steps of any size. Clocks that are all wrong and never corrected are the same case. So the manual defines a time by the
  replicas' clocks.
- **Precision:** 1 s of tolerance, plus the age of a few heartbeats. `Date` has whole seconds and is up
  to 1 s old, which adds up to 3 s and a round trip.
- **Tests:** `AStepInAStopMissesNoCommitThoughTheClocksHaveCaughtUp` and `AStepThatIsShorterThanTheLogWasIdleMissesNoCommit` in the
  simulator, and tests/integration/versions/test_clock_steps.py.
- **A failure of that test, once:** its virtual machine stood still for about 25 s while the cluster was down, and the wall clock
  was then set forward, with no other clock showing the pause. That hid the test's step back of 4 s, which is the case that no
  rule can see. The stop had lasted 30 s in place of 5, and the kernel's uptime had fallen behind. The test is unchanged.
  Five minutes later, another such pause failed `chosen-3` under ThreadSanitizer: `varve load` gave up connecting after 0.8 s,
  with libpq's "timeout expired", in the second in which the wall clock jumped.
