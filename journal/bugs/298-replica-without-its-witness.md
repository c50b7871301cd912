# 298. A replica that had lost its witness looked healthy, but no longer counted

- **Found by** the tester of the operator's tools, a model.
- **Shown:** with that object deleted, a rolling restart that waited for `/health` gave an `INSERT` `40003`.
- **Cause:** the replica took each restarted peer for foreign, and ended only once a majority was.
- **Fix:** that of [bug 253](253-replicas-outlive-a-restore.md). It ends within a second or so, and can be started again.
- **Test:** `test_a_replica_whose_witness_is_lost_ends` in tests/integration/store/test_one_store.py.
