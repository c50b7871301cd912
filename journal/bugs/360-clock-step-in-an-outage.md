# 360. A step of the clock during a store's outage stops warm reads

- **Found by** the tester who recorded clients' requests, a model.
- **Shown:** with the store down, the replicas' wall clock stepped 6 s ahead. Reads got `57P03` until the store was
  back.
- **Cause:** a replica takes such a step for a suspension, in which it may have been replaced (bug 15), and only the
  store can tell it otherwise.
- **Fix:** such a step now only shortens the [read lease](../read-lease.md) by its size. It must count, since a paused
  virtual machine looks the same.
- **Test:** tests/integration/versions/test_clock_steps.py.
