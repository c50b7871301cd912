# 218. A restored database that lost its first marker never started

- **Found by** a tester of the operator's tools, a model.
- **Shown:** Replicas asked for `varve restore` to finish, which refused a target that was not empty.
- **Cause:** `copied-from` without that marker always counted as an unfinished restore.
- **Fix:** It counts only if no later slot, marker or seal shows that the database has run.
- **Test:** `test_a_restored_database_outlasts_its_first_marker` in tests/integration/store/test_backup.py.
