# 458. A resumed restore replaced its good copy with damaged bytes

- **Found by** a tester of the last fixes, a model. It came from the fix of bug 439.
- **Shown:** a backup's file without checksums was damaged between two attempts, and the second exited with 0.
- **Cause:** where copy and original differed, the original was taken to be right.
- **Fix:** nothing tells which is, so the restore stops and names the file. Restore to another prefix.
- **Test:** `test_a_repeated_restore_compares_files_without_checksums_with_the_backup` in
  tests/stored_formats/test_late_checksums.py.
