# On a full disk, each idle slot takes a block of the reserve

- **Found by** the tester of the operator's tools, a model, with a real MinIO on a file system of 40 MB.
- **Shown:** after `53100`, about 155 idle slots with 22 KB used up the reserve's 16 small objects. `DROP TABLE` then got `40003`
  and freed nothing, in two runs of two. A `DROP` straight after `53100` freed the store, as did one after eight idle minutes
  at a bucket's quota.
- **Cause:** by reading, `Replica::LacksRoomForCheckpoint` counts bytes, where the disk gives each slot 4 KB. So a small catalog's
  rounds keep their pace, and the room ends before the 256 slots that a checkpoint waits for.
- **Fix:** once the log calls the store full, a small object goes only for a command that is no hold, for the eight rounds after a
  commit that may free room, or for a replica's start. An idle log that has used its room waits.
- **Not chosen:** slower rounds. They would use the last 64 blocks too, only later.
- **Cost:** in that state no version expires and no silent lease closes, until a statement commits or room is added.
- **Test:** `test_an_idle_log_leaves_its_room_where_each_slot_takes_a_block` in tests/integration/store/test_full_store.py.
- **Still open, sometimes.** That test failed in a run of all tests, with 12 objects left. Its mock takes 32 KB for each slot.
  In 24 shorter runs side by side, `DROP` freed the store in 17, got `40003` in four, and freed nothing within 40 s in three.
  The two runs whose requests were kept show several replicas proposing each slot and releasing objects, and many slots of only
  25 bytes. So they probably disagree on whether the store is full, and each change takes a block; that is not confirmed.
  No further fix was tried. The test is unchanged, and expected to fail, though not strictly.
- **Checked by** a reviewer of the changed tests, a model, who found no fault test or model weaker. But the manual had come to let
  collection wait, against its promise. That sentence is now a known issue instead.
- **Checked** by a model that did not write it, by reading. test_full_store.py has lost no assertion, limit or workload since 0.3.0.
