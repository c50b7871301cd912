# 3960. A full store refuses reads by time, and at last the end of access

- **Found by** the auditor of open bugs, a model, among exceptions that fixes had added to the manual.
- **Shown:** once half of the reserve was used, `AT (TIMESTAMP => now())` got `53100`, though 0.3.0 promises that reads go on. With room
  left, it was answered. In the last quarter, `DROP USER` got `53100` too, which undoes part of the fix of bug 3860.
- **Cause:** such a read needs a slot of the log, so that its time never means another version. The fixes of bugs 3464 and 3864 keep
  the last slots for what frees room.
- **Narrowed** by one rule in place of the cases: the reserve is spent in five shares, and each serves its purpose and those that matter
  more (src/meta/room/full_store.h). Ending access has a share that schemas, renames and drops within retention cannot use. Reads by
  time share the first, which outlasts the large object, and no longer depend on the catalog's size.
- **Also:** in the last share, `CREATE SCHEMA` and `RENAME` go on in a transaction with `UNDROP`, so their refusal no longer blocks it.
- **Cost:** the reserve has 5 MB in place of 2, and a store must regain what was used of it before it takes rows again.
- **Still open** once a purpose's own share is used, since each slot takes room for good.
- **Not built:** answering a time without a slot. A paused proposer's slot can land later with an earlier timestamp, and only a slot
  of that number fences it.
- **No broken promise:** refused grants, exports and definitions, and warehouses that are not resized. 0.3.0 promises only reads, `DROP`
  and collection in a full store. For a while since, the manual also let all grants go on.
- **Tests,** in tests/integration/store/test_full_store.py: `test_access_can_be_ended_after_many_new_schemas` passes unchanged.
  `test_reads_by_time_go_on_in_the_last_room` and `test_access_can_be_ended_in_the_last_room` pass within their shares, and are
  expected to fail past them. Tests of a given share now delete small objects to reach it, since statements would take minutes.
- **In 0.5.0** this was called a limit, and the test asserted the fault. Nothing showed that no fix exists, so it is a known issue again.
