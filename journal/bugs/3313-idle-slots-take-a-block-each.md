# On a full disk, each idle slot takes a block of the reserve

- **Found by** the tester of the operator's tools, a model, with a real MinIO on a file system of 40 MB.
- **Shown:** after `53100`, about 155 idle slots with 22 KB used up the reserve's 16 small objects. `DROP TABLE` then got `40003`
  and freed nothing, in two runs of two. A `DROP` straight after `53100` freed the store, as did one after eight idle minutes
  at a bucket's quota. The README's 40 intervals are reckoned from four slots in each.
- **Cause:** by reading, `Replica::LacksRoomForCheckpoint` counts bytes, where the disk gives each slot 4 KB. So a small catalog's
  rounds keep their pace, and the room ends before the 256 slots that a checkpoint waits for.
- **Fix:** none was tried yet. Rounds could slow down once one of the small objects has had to go.
- **Test:** expected to fail in tests/integration/store/test_full_store.py. It stops once the idle log has taken two of those
  objects. One that waited for the log to rest depended on timing.
