# 459. A restore trusted one read of a file without checksums

- **Found by** a tester of the last fixes, a model. It is a rest of bug 440.
- **Shown:** a byte that changed on the way was stored, with exit 0.
- **Cause:** only the recording of checksums read twice.
- **Fix:** a backup or restore reads such a file twice, and stops if the reads differ. It resumes when run again.
- **Test:** `test_a_restore_reads_a_file_without_checksums_twice` in tests/stored_formats/test_late_checksums.py.
