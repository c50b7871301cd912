# 4271. A full store of 0.3.0 starts in the reserve's last share

- **Found by** the tester of the store's fixes, a model.
- **Shown:** a store of 0.3.0 was upgraded at its quota. A read by time, `REVOKE` and a `DROP` within retention got `53100` at once.
  A retention of 0 and a `DROP` then freed it. With 1.5 MB free, the new reserve took that room: a load of 800 KB timed out, and reads by
  time were refused. Restarted as 0.3.0, all passed. The refusals of `REVOKE` and `DROP` came with the shares of bug 3960.
- **Cause:** 0.3.0 kept only the large object, of 1 MB. `RoomWithout` counts each small object that does not fit as used.
- **Still open.** The count is true: such a store has 1 MB left, which is no more than the last share.
- **Tried:** counting no share as used until a small object has been released, if at least three fit. With no free room, 273 reads by time then
  passed where bytes are counted, and 11 with blocks of 8 KB, in place of none. A `DROP` freed the store afterwards. But with blocks of 64 KB
  no read passed, and the `DROP` got `40003` in two of three trials. Without the change it got that in none, though it freed the store within
  15 s in only one. Each trial ran once. The gain is only what the small objects leave over, which can be nothing, so the change was dropped.
- **Not chosen:** counting only objects that once existed, or shares in proportion to them. Both need a stored count, and let reads by time and
  drops that free nothing spend the room of the `DROP` that frees the store. That brings back bugs 3864 and 3942, from which only added room
  leads out.
- **Meanwhile** the upgrade's steps ask for 5 MB of free room.
- **Test:** `test_a_store_with_the_reserve_of_0_3_0_has_all_shares` in tests/integration/store/test_full_store.py. It passes with that
  room, and is expected to fail with none.
- **In 0.5.0** this was called a limit, and the test asserted the fault. Nothing showed that no fix exists, so it is a known issue again.
