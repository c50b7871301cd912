# 55. A joined table's `_loaded_version` stayed NULL

- **Found by** the testers of answers, writes and reuse, models.
- **Shown:** a join inside the loading transaction left NULL for every later session.
- **Cause:** workers named kept columns by file IDs, but the commit gives a file its version.
- **Fix:** coordinators and workers name a file by one function, `ContentName`.
- **Test:** `test_a_joined_table_gets_its_loaded_version_with_the_commit` in tests/integration/reuse/test_kept_state.py.
