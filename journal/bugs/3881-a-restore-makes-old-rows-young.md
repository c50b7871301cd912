# 3881. A restore makes rows from before the upgrade young

- **Found by** a tester of the fixes of loads, a model.
- **Shown:** 0.3.0 filled a table by `INSERT`. After the upgrade it loaded an object and was restored, and `ONLY_NEW` of
  that object got `55000`. A clone of the earlier version under that name gets it too. Either release alone loads the
  object.
- **Cause,** by reading: `ObjectDraft::NoteOldRows` dates such rows at the restore or clone, not at the version that it
  brings back.
- **Open.** No fix has been tried.
- **Test,** expected to fail: `test_a_restore_keeps_the_age_of_rows_from_before_the_upgrade` in
  tests/stored_formats/test_old_requests.py.
