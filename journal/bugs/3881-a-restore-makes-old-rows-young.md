# 3881. A restore makes rows from before the upgrade young

- **Found by** a tester of the fixes of loads, a model.
- **Shown:** 0.3.0 filled a table by `INSERT`. After the upgrade it loaded an object and was restored, and `ONLY_NEW` of
  that object got `55000`. A clone of the earlier version under that name gets it too. Either release alone loads the
  object.
- **Cause,** by reading: `ObjectDraft::NoteOldRows` dates such rows at the restore or clone, not at the version that it
  brings back.
- **Fix:** a restore dates them at the version that it brings back. See bug 3880 too.
- **Tried** by the next fixer of loads, a model, on a cluster that 0.3.0 had filled. The reload works with the load on either side of the upgrade.
- **Still refused:** the clone, since its rows are as young as its name (bug 3882).
- **Test:** `test_a_restore_keeps_the_age_of_rows_from_before_the_upgrade` in
  tests/stored_formats/test_old_requests.py.
