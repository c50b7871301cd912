# 438. Several files with large dictionaries got `53200`

- **Found by** the tester of the loader's fixes, a model. It came from the fix of bug 411.
- **Shown:** two or three Parquet files of 3 MB in one load, on a coordinator of 512 MB. Each loaded alone.
- **Cause:** the looser bound held each file's dictionary as if it were the only one.
- **Fix:** that fix is undone, since a slow load is less bad than a refused one. Bug 411 is open again.
- **Test:** `test_several_files_with_dictionaries_of_wide_entries_load_together` in
  tests/integration/loads/test_large_pages.py.
