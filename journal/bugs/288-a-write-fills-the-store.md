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
- **What remains:** on another store, if the coordinator ends first or committed files have filled it, only more room
  helps. `test_the_files_of_a_killed_writer_go` shows the first, and is expected to fail.
- **Test:** tests/integration/store/test_full_store.py, and `AnObjectThatFindsNoRoomLeavesNoFile` in
  tests/unit/store/standin_test.cpp.
