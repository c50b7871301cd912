# 439. A repeated restore accepted a damaged copy of a file without checksums

- **Found by** the tester of the store's fixes, a model. It came from the fix of bug 334.
- **Shown:** an earlier release's backup was restored, a byte of the copy changed, and the restore ran again. It exited
  with 0, and the cluster answered wrongly.
- **Cause:** any bytes of the right length passed for a file without checksums, also when an interrupted copy was
  resumed.
- **Fix:** such a copy is compared with its original, in both cases. That reads the original once more.
- **Test:** `test_a_repeated_restore_compares_files_without_checksums_with_the_backup` in
  tests/stored_formats/test_late_checksums.py.
