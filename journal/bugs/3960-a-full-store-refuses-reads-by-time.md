# 3960. A full store refuses reads by time, and at last the end of access

- **Found by** the auditor of open bugs, a model, among exceptions that fixes had added to the manual.
- **Shown:** once half of the reserve was used, `AT (TIMESTAMP => now())` got `53100`, though 0.3.0 promises that reads go on. With room
  left, it was answered. In the last quarter, `DROP USER` got `53100` too, which undoes part of the fix of bug 3860.
- **Cause:** such a read needs a slot of the log, so that its time never means another version. The fixes of bugs 3464 and 3864 keep
  the last slots for what frees room.
- **Fix:** none was tried. The room is finite, so letting these through would bring those bugs back.
- **No broken promise:** refused grants, exports and definitions, and warehouses that are not resized. 0.3.0 promises only reads, `DROP`
  and collection in a full store. For a while since, the manual also let all grants go on.
- **Tests:** `test_reads_by_time_go_on_in_the_last_room` and `test_access_can_be_ended_after_many_new_schemas`
  in tests/integration/store/test_full_store.py, expected to fail.
