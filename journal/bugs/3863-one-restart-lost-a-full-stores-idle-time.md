# 3863. One replica's restart lost a full store's idle time

- **Found by** the tester of the fixes to the store, a model. The second fix of 3313 caused it, and no release has it.
- **Shown:** after a restart of the first replica and a commit, a retention of 60 s freed its files after 107 s.
- **Cause:** a round carries the time that its proposer has measured, and a full store can go long without one.
- **Fix:** there, replicas tell each other the time since the last round, and take the longest. None is more than has passed.
- **Cost:** two fields in their messages.
- **Test:** `AFullStoresIdleTimeOutlastsRestartsInTurn` in tests/sim/meta_cases_test.cpp.
