# 172. A coordinator that outlived a restore fed its old history to the replicas

- **Found by** the tester of the operator's tools, a model.
- **Shown:** The new replicas all ended, or took slots from its memory that were in no store, and could not start again.
- **Cause:** It found their witnesses, since the location was the same, and they took its slots on trust.
- **Fix:** That of bug 169.
- **What it missed:** [bug 197](197-coordinator-behind-a-restore.md).
- **Test:** `test_nodes_that_outlive_a_restore_stop` in tests/integration/store/test_one_store.py.
