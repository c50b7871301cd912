# 19. A late PUT made a finished backup unusable

- **Found by** the tester of the operator's tools, a model.
- **Shown:** `restore` refused a backup with one table file too many.
- **Cause:** It counted the objects.
- **Fix:** It copies the files that the backup's catalog names.
- **Test:** `test_a_late_put_does_not_spoil_a_backup` in tests/integration/store/test_backup.py.
