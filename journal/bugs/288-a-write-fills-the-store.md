# 288. One write that filled the store stopped all writes for good

- **Found by** a tester of the nodes, a model.
- **Shown:** a `CREATE TABLE AS` in small files filled the store and failed. Its files stayed, and `DROP TABLE` got
  `40003`. The stand-in also kept an empty file for each PUT that it refused.
- **Cause:** the sweep takes a failed write's files only once the log says that they are given up, and the log had no
  room. The stand-in's `StagedFile` threw from its constructor, so its destructor never ran.
- **Fix:** if that command times out, the coordinator deletes the files that it has sent in no commit. `StagedFile`
  removes its file in either case.
- **Second fix:** the stand-in keeps the last 64 MB of its disk for keys under `meta/`. So there a `DROP` commits, and a
  killed coordinator's lease closes. That costs table files those 64 MB.
- **Considered for other stores,** and not built: deleting a silent coordinator's files without a slot is unsafe, since a
  slot that commits them may be on its way, and only a write can fence it. Objects that hold room for the log would work
  only if all writers of table files stood back once one is deleted, and stores have no common way to say "full".
- **Third fix:** that second idea, after all. Replicas keep 1 MB in `meta/reserve`, and delete it when the store answers reads
  but takes no slot. "Full" needs no error code: it is a store that takes slots but not the reserve. Slots then say so, and
  coordinators give out no file IDs, which is how writers stand back. Against a quota of bytes, a `DROP` and a killed
  writer's lease then free the store, whether it refuses with 507 or 403.
- **Considered:** a flag in the replicas' messages would let one replica with bad keys stop all writes. A slot's author has at
  least shown that it can write. A larger reserve would be written by every new database.
- **What remains:** a store that counts its use late, and so is further over its quota than the reserve, takes no write at all.
  Then no `DROP` can be made durable, and no silent writer fenced. `test_the_files_of_a_killed_writer_go` shows it, and is
  expected to fail. The reserve was tested only against a mock's quota.
- **Test:** tests/integration/store/test_full_store.py, and `AnObjectThatFindsNoRoomLeavesNoFile` in
  tests/unit/store/standin_test.cpp.
- **Since 0.5.0** what is left is [a stated limit](../the-stores-own-word.md#what-is-left), and the test, under a new name where needed, asserts it.
