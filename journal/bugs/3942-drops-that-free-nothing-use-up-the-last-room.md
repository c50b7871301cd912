# 3942. Drops that free nothing use up a full store's last room

- **Found by** a tester of the late fixes, a model, while trying that of bug 3864 with a real MinIO on a file system of 40 MB.
- **Shown:** six writers filled the store. Small tables with the default retention were dropped one by one. After 94 in one run,
  and 93 in another, the reserve was gone. Dropping a large table with a retention of 0 then got `40003` and freed nothing.
  After only 20, it freed the store in about a second. 0.3.0 was not tried.
- **Cause,** by reading: `Frees` in `full_store.cpp` counts every drop, whether or not retention lets any file go.
- **Fix:** in the last two shares of bug 3960, a drop goes on only if its table has rows and a retention of 0. Others get `53100`, whose
  message says to set that first.
- **Still open:** the steps that lead to room take some, and nothing says whether the drop will follow. So dozens of changes of retention
  or `UNDROP`s use up the last share, as do drops of tables that are smaller than their slots, or whose files a clone keeps.
- **Not chosen:** a least size for the table. A store of many small tables could then not be freed.
- **Tests:** `test_a_drop_frees_a_store_after_many_drops_that_free_nothing` in tests/integration/store/test_full_store.py.
  `test_changes_of_retention_leave_room_for_a_drop` is expected to fail, at its `DROP`.
- **In 0.5.0** this was called a limit, and the test asserted the fault. Nothing showed that no fix exists, so it is a known issue again.
