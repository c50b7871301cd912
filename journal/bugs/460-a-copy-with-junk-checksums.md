# 460. A repeated restore accepted a copy whose checksums were junk

- **Found by** a tester of the last fixes, a model. It is a rest of bug 439.
- **Shown:** exit 0, and later damage to that file went unnoticed.
- **Cause:** only the backup's record was read.
- **Fix:** the copy's must equal it.
- **Test:** `test_backups_and_restores_check_and_keep_them` in tests/stored_formats/test_late_checksums.py.
