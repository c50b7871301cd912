# 3860. The reserve's last room allowed a drop, but not its undoing or `REVOKE`

- **Found by** the tester of the fixes to the store, a model, with a real MinIO. The fix of 3464 caused it, and no release has it.
- **Shown:** six writers took the large object's room at once. `DROP SCHEMA ... CASCADE` then committed, but `CREATE SCHEMA` got
  `53100`, so its table could neither come back nor get a shorter retention. `REVOKE` and `DROP USER` got it too.
- **Cause:** that fix took this state for rare, and let only `UNDROP` itself go on beside what frees room.
- **Fix:** all that undoes a drop goes on. So does a change to users that changes something and adds no user, grant or membership,
  which is tried on a copy of the catalog.
- **Also,** by the same tester's reading: a refused note of a coordinator's absence set the count back, so its temporary tables never
  went. The count now goes on in memory.
- **Cost:** a job that keeps renaming or restoring can use up the last room.
- **Tests:** `test_the_last_room_serves_to_undo_a_drop_and_to_end_access` in tests/integration/store/test_full_store.py, and
  `AreCountedThoughAFullStoreRefusesTheirNotes` in tests/unit/coordinator/temporary_schemas_test.cpp.
