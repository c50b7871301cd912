# 95. `COPY` read a backup's catalog and markers

- **Found by** the tester of reuse and rights, a model.
- **Shown:** `backup/complete` was loaded, and the catalog's parts were parsed.
- **Cause:** only table files were passed over.
- **Fix:** `IsStoredByDatabase` knows every key of a database or backup, for loads and exports. A stray export below
  `data/` no longer fails a restore, which now checks files by name.
- **Test:** `test_a_backup_in_an_allowed_folder_cannot_be_read` in tests/integration/loads/test_copy_from_store.py, with every
  key of a running database.
