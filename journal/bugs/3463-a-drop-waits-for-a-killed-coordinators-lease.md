# 3463. In a full store, `DROP` waits for a killed coordinator's lease

- **Found by** the tester of the fixes to nodes, a model, with a real MinIO on a file system of 40 MB.
- **Shown:** the idle log had used its room, and the coordinator was killed and started again. `DROP TABLE` was acknowledged, but
  writes got `53100` four lease timeouts later, in two runs of two. Without the kill, the store was free after a second.
- **Cause:** by reading, the old lease holds the files for 20 rounds. The fix of [3313](3313-idle-slots-take-a-block-each.md)
  gives room to only eight after a commit.
- **Fix:** in a full store, replicas time a lease by its coordinator's messages, and close it with one slot. They pass on whom they
  have heard, so a coordinator that is cut off from only the proposer keeps its pins.
- **Cost:** there a lease lasts a second longer, and at least 5 s.
- **Tests:** `AFullStoreKeepsALivingCoordinatorsPinsAndEndsADeadOnes` in tests/sim/meta_cases_test.cpp, and
  `test_a_drop_frees_a_store_whose_idle_log_has_used_its_room[kill]` in tests/integration/store/test_full_store.py.
