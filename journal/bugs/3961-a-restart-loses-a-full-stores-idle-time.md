# 3961. A restart of all replicas loses a full store's idle time

- **Found by** the auditor of open bugs, a model, among exceptions that fixes had added to the manual. It is the rest of bug 3863.
- **Shown:** with a retention of 12 s, all nodes were killed and started after 10 s. In one run of three, the version was refused only
  after 23 s. Without the restart it was after 14 s. 0.3.0 excepts only the time in which all replicas are stopped.
- **Cause:** since the second fix of bug 3313, a full store logs no idle round, so that time is only in the replicas' memory. Why the other
  runs kept it was not traced.
- **Fix:** the proposer overwrites `meta/idle-time` once in each round's period, and a replica reads it when it finds the store full. The
  note names its round by number and clock, and never has more time than has passed, so nothing expires early.
- **Not chosen:** idle rounds at doubling pauses. They take room for good, and still lose half of the time.
- **Cost:** one small object, and a PUT in each period while the store is full. A store that refuses even that loses the time as before.
- **Tests:** `test_a_full_store_s_idle_time_outlasts_a_restart_of_all_replicas` in tests/integration/store/test_full_store.py, and
  `AFullStoresIdleTimeOutlastsRestartsOfAllButTheirStopsDoNotCount` in tests/sim/meta_cases_test.cpp.
- **Fixed in 0.5.0,** by [the store's own word and expiry without the log](../the-stores-own-word.md). Its test passes.
