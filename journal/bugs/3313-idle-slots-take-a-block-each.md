# On a full disk, each idle slot takes a block of the reserve

- **Found by** the tester of the operator's tools, a model, with a real MinIO on a file system of 40 MB.
- **Shown:** after `53100`, about 155 idle slots with 22 KB used up the reserve's 16 small objects. `DROP TABLE` then got `40003`
  and freed nothing, in two runs of two. A `DROP` straight after `53100` freed the store, as did one after eight idle minutes
  at a bucket's quota.
- **Cause:** by reading, `Replica::LacksRoomForCheckpoint` counts bytes, where the disk gives each slot 4 KB. So a small catalog's
  rounds keep their pace, and the room ends before the 256 slots that a checkpoint waits for.
- **First fix,** since replaced: once the log calls the store full, a small object goes only for a command that is no hold, for the eight rounds after a
  commit that may free room, or for a replica's start. An idle log that has used its room waits.
- **Not chosen:** slower rounds. They would use the last 64 blocks too, only later.
- **Test:** `test_an_idle_log_leaves_its_room_where_each_slot_takes_a_block` in tests/integration/store/test_full_store.py.
- **It failed sometimes.** The test's mock takes 32 KB for each object. In 24 runs side by side, `DROP` freed the store in 17, got
  `40003` in four, and freed nothing within 40 s in three. It also stopped collection, and caused bugs 3463 and 3464.
- **A wrong guess:** that replicas disagreed on whether the store is full, since many objects had only 25 bytes. Those are seals, so
  each slot takes two blocks. Traces showed three other causes: idle rounds took whatever was released, each stuck replica released
  for itself, and slots outran the trials that tell a full store.
- **Second fix:** one invariant, in src/meta/room/reserve.h: the small objects are spent only on freeing room. It governs what is proposed,
  where the first fix governed what is released. A round is tried on a copy of the catalog first, so an idle log writes nothing. A
  released object is put back if it fits; if not, the log tells coordinators to refuse all that frees nothing. The first live
  replica releases, and the others wait longer. Each slot of a full store also collects, which saves a round.
- **What failed on the way:** rounds at doubling pauses while a query pinned the files. In the simulator they used up the reserve in
  five minutes. Now the coordinator says when the pin ends.
- **Cost:** the small objects have 64 KB each, so a database keeps 0.5 MB more. Slots and messages have a new field. Time in which
  no round was logged does not count towards retention if all replicas restart.
- **What remains:** the room is finite. Statements that may free room but do not, such as drops under a long retention, and each start
  of a coordinator still take some.
- **More tests:** the cases of a full store in tests/sim/meta_cases_test.cpp, whose store gained a quota for them.
- **The first fix was checked by** a reviewer of the changed tests, a model, who found no fault test or model weaker. But the manual had come to let
  collection wait, against its promise.
- **Checked** by a model that did not write it, by reading. test_full_store.py has lost no assertion, limit or workload since 0.3.0.
