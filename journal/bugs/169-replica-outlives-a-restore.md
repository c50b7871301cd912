# 169. A replica that outlived a restore into the same prefix spoiled it

- **Found by** the tester of the operator's tools, a model.
- **Shown:** It logged a slot of the old history into the new log, and swept the restored files.
- **Cause:** The new replicas did not find its witness, but it found theirs, and so had a majority.
- **Fix:** Before a replica or coordinator believes a new replica process, it checks that the store still has the last
  slot that it read, and a replica its own witness.
- **Test:** `test_nodes_that_outlive_a_restore_stop` in tests/integration/store/test_one_store.py.
