# 152. A worker that started on a full disk never spilled again

- **Found by** the tester of suspected bugs, a model.
- **Shown:** `53100` with 1,433 MB free.
- **Cause:** the room for shuffles was measured once. So was DuckDB's, at its first spill.
- **Fix:** both measure again when they reach their limit (spill-room-is-measured-again.patch).
- **Test:** `test_a_worker_that_started_on_a_full_disk_spills_once_there_is_room` in
  tests/integration/cluster/test_node_folders.py.
- **Unchanged:** while every worker's disk is full, a change of rows gets `53100`, since it writes its file there first.
