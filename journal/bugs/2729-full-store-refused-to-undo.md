# 2729. A full store refused to undo a dropped schema or a `TRUNCATE`

- **Found by** the tester of access, a model. `CREATE SCHEMA`, which `UNDROP` then needs, and `RESTORE` got `53100`.
- **Cause:** the fix of bug 2526 let only `UNDROP` itself go on.
- **Fix:** both go on too. Neither writes a file.
- **Test:** `test_what_a_full_store_allows_can_be_undone` in tests/integration/store/test_full_store.py.
