# 31. A clone of a temporary table kept no past

- **Found by** the tester who recorded requests, a model.
- **Shown:** 5 s after a mistaken `DELETE` on the clone, `RESTORE` got `72000`.
- **Cause:** temporary tables have the option `retention = 0`, and a clone copies options.
- **Fix:** a clone across that border sets its retention: that of the table it replaces, or the default, or 0 for a
  temporary one. `ALTER TABLE` cannot give a temporary table a past either.
- **Test:** `test_a_clone_of_a_temporary_table_keeps_a_past` and the next, in tests/integration/writes/test_table_options.py.
- **Left:** clones that a release made still have the 0. `sys.tables` shows them.
