# 2149. A store that is over its quota by more than the reserve stays full

- **Found** by a reader of the journal, a model: 2 MB over a quota, `DROP TABLE` got `40003` at each try. It is what
  remained of bug 288.
- **Cause:** such a store takes no write at all, even after the reserve of 1 MB is deleted, and files may be deleted only
  once a slot says so.
- **Fix:** none. Three ways were thought through, and none was built. A larger reserve only moves the limit, and must be put
  back all or nothing (2147). Deleting the table's files first loses data if the `DROP` then never commits. Deleting derived
  files without a slot would be safe, since they can be built again, but helps only a database that has enough of them.
- **A fourth way,** not built either: a deletion is the one lasting act that such a store allows, so each lease and table could have
  an empty object whose absence stands for its end. Every proposer would then have to read those before a commit, and a slot
  that is still on its way could name the deleted files all the same. Bug 2705 has moved the limit to 1.5 MB.
- **A larger reserve was then tried,** by swapping the object in a mock that counts every 10 s. One client inserted 0.8 MB at a
  time. With 1 MB the store ended 53 MB over its quota, and with 16 MB it ended 58 MB over. No `DROP` committed in 50 s, in either. The excess
  is the writers' rate times a delay that the store does not tell. A reserve that grows afterwards comes too late for that burst.
- **What was mended:** garbage that needs no slot now goes (3200). Whatever else is large can be named by a slot that is still
  on its way, and only a write can fence that slot. Deleting it would risk acknowledged rows, so this stays open.
- **Looked at again** with bug 3313, which moves the limit to 2 MB. A fifth way, not built: all replicas could promise in memory to propose
  nothing of a silent lease, and then delete its files. But a restart forgets the promise, and a coordinator that was only paused
  would then commit deleted files. A fence must outlast restarts, and this store takes no write.
- **A form of the fifth way was then built, and thrown away.** A replica whose slot was stuck timed leases by their messages, closed the silent
  ones on a copy of the catalog, and swept by that copy. The test below then passed. But it also deleted every file of a commit whose
  slot was still being tried: `test_a_killed_writer_s_files_stay_while_its_commit_may_land` failed, and is kept.
- **Why no such rule can be safe.** A slot commits by being stored. Take two runs in which the store refuses all writes, and the writer and
  all replicas have restarted. In one, an earlier PUT of the writer's commit is still on its way. The store and all living nodes are
  the same in both, so a rule deletes the files in both or in neither. Deleting them makes the room in which that PUT lands.
  The fourth way escapes this only by changing what commits a slot.
- **The limit is now 5 MB** (3960). The finder's script holds only because of that.
- **Test:** `test_the_files_of_a_killed_writer_go` in tests/integration/store/test_full_store.py, which is expected to fail.
- **Since 0.5.0** what is left is [a stated limit](../the-stores-own-word.md#what-is-left), and the test, under a new name where needed, asserts it.
