# 284. A resumed backup deleted another backup below its folder

- **Found by** the tester of the operator's tools, a model.
- **Shown:** a backup to `s3://acme` was interrupted, one to `s3://acme/backup/monday` finished, and the first was run
  again. Monday's was gone.
- **Cause:** a finished backup deleted every key below its folder that it did not need.
- **Fix:** it deletes only keys of the forms that a run writes: table files, and its catalog's parts and manifests.
- **Test:** `test_a_resumed_backup_deletes_only_its_own_leftovers` in tests/integration/store/test_backup.py.
