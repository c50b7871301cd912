# 2380. A read amid many writes made a repeat another request

- **Found by** the developer of bug 2021's fix, a model. It is the rest of that bug.
- **Shown:** the first try has 50 inserts of one kind. A repeat that read a table after 40 of them, as an ORM may to fill
  a cache, got `22023`.
- **Cause:** nothing that the commit kept said whether the first 40 writes were these.
- **Fix:** every write has a milestone. Those after the 32nd have 32 MB of their own, where the oldest make room, so
  large batches crowd out no other record. The guess where a driver fills its caches is gone.
- **Limit:** 100,000 writes of a request, and about 4 million of all. Some bound is needed: any one write may be the only
  one that differs, so telling at every place takes bits for every write.
- **Cost:** 8 bytes in the log for each write, in a field of format 4.
- **Test:** `test_a_repeat_may_read_a_table_amid_many_writes_of_one_kind` in
  tests/integration/sessions/test_request_ids.py, and `TheOldestLaterMilestonesMakeRoomForNewOnes`.
