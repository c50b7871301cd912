# 197. A coordinator that outlives a restore, and is behind its checkpoint, answers from the discarded history

- **Found by** a tester of the store's fixes, a model. It is the rest of bug 172.
- **Shown:** `sum(x)` gave a kept 667 for the rows 1 and 2. An open transaction went on in the restored data, and once
  its `DELETE` removed a row that was written after the restore.
- **Cause:** `RequireHistory` takes any checkpoint at or past the node's slot as proof, and a restore pads its checkpoint
  to the segment's end. `PinRegistry::Reset` then swaps the catalog under snapshots and kept results, and version
  numbers repeat.
- **Fix:** a checkpoint lists the last slot of each process that has proposed (src/meta/ancestry.h). A node accepts it
  only if its own last slot's proposer got that far there, both when it meets a new replica and when it loads one.
  Otherwise it stops following, so no snapshot or kept result meets the new catalog.
- **Considered:** a history ID that a restore renews misses a copy that is put back, which keeps the ID. So does asking
  for the node's lease, which such a copy has too, and it would stop a coordinator that was only paused for long.
- **Cost:** about 15 bytes in each manifest for each of up to 1,000 processes. A node that sleeps through more restarts
  of proposers than that must be started again.
- **Test:** `test_a_coordinator_that_is_behind_a_restore_keeps_no_old_result`, with a restore and with a copy, and
  `test_a_coordinator_that_was_only_paused_goes_on_past_a_checkpoint`, in tests/integration/store/test_one_store.py.
