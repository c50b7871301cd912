# 360. A step of the clock during a store's outage stops warm reads

- **Found by** the tester who recorded clients' requests, a model.
- **Shown:** with the store down, the replicas' wall clock stepped 6 s ahead. Reads got `57P03` until the store was
  back.
- **Cause:** a replica takes such a step for a suspension, in which it may have been replaced (bug 15), and only the
  store can tell it otherwise.
- **Open:** `CLOCK_BOOTTIME` tells a step from a host's suspension, but not from a paused virtual machine whose wall
  clock is then set. Trusting it would trade this wait for stale answers, so it was left.
- **Test:** tests/integration/versions/test_clock_steps.py, expected to fail.
