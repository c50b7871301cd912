# 7363: A step of the store's clock refuses reads by time (open)

- **Found by** the [fault runs on real hosts](../faults-on-real-hosts.md). The manual's checker, a model, repeated it.
- **How it showed.** Only the store's clock goes ten minutes ahead, beside steady commits. `AT (TIMESTAMP => now())` then gets `22023`, since
  "reads may have missed the commit" until ten minutes after the step. Setting the clock right does not end that. No answer was wrong.
- **Cause,** by reading. `SlotClock::Watch` measures how late a commit was shown by the clock that has advanced most, and the store's is among
  them. So a step between a slot's stamp and its showing counts as a delay, and the next slot records it for good.
- **Tried.** Four steps with a commit every 0.7 s refused nothing, nor did one during a commit that was held for 3 s. With commits back to back,
  both steps ahead did. No fix was tried. The doubt could end at the next slot's own stamp.
- **Test.** tests/integration/versions/test_stores_clock.py is expected to fail. It steps the clock ahead up to 40 times, since a step must meet a commit.
