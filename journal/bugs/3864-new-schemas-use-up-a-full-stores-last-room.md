# 3864. New schemas and dropped users use up a full store's last room

- **Found by** a tester of the fixes of nodes, a model, with a real MinIO on a file system of 40 MB.
- **Shown:** six writers filled the store. After 112 `CREATE SCHEMA` in one run, and 123 `DROP USER` in another, the reserve was
  gone. `DROP TABLE` then got `40003` and freed nothing. After only a few such statements, it freed the store in 2 s.
- **Cause:** the fix of bug 3860 lets them use the small objects, and keeps none for statements that free files. That brings back
  part of bug 3464. By reading, renames and new passwords can do the same.
- **Fix:** none was tried yet.
- **Test:** `test_a_drop_frees_a_store_after_many_new_schemas` in tests/integration/store/test_full_store.py, expected to fail.
