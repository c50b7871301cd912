# 5. Nodes that started on an unfinished restore destroyed it

- **Found by** the tester of the operator's tools, a model.
- **Shown:** They made a new database in the prefix and swept the restored files, and `restore` succeeded.
- **Cause:** A prefix without slot 1 counted as empty.
- **Fix:** A restore creates `copied-from` first, conditionally, and a replica refuses a prefix that has it and no log.
  The restore looks again that the prefix is unused before it finishes.
- **Test:** `test_no_cluster_starts_on_an_unfinished_restore` in tests/integration/store/test_backup.py.
