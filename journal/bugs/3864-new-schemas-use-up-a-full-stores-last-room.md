# 3864. New schemas and dropped users use up a full store's last room

- **Found by** a tester of the fixes of nodes, a model, with a real MinIO on a file system of 40 MB.
- **Shown:** six writers filled the store. After 112 `CREATE SCHEMA` in one run, and 123 `DROP USER` in another, the reserve was
  gone. `DROP TABLE` then got `40003` and freed nothing. After only a few such statements, it freed the store in 2 s.
- **Cause:** the fix of bug 3860 lets them use the small objects, and keeps none for statements that free files. That brings back
  part of bug 3464. By reading, renames and new passwords can do the same.
- **Fix:** once over half of the small objects are gone, the log says so, and only what frees room goes on, with `UNDROP`.
- **Also:** the test took from 14 to 72 s. A seal that had waited for room made the store count as slow, which put off the next release
  by 8 s. A store that is known to be full no longer waits for that.
- **Cost:** from then on, `REVOKE` and `CREATE SCHEMA` get `53100`.
- **That failed** where each object takes 64 KB. The small objects then held only eight slots. Five passed before half were gone, up to two
  more before coordinators knew, and a drop needs three.
- **Second fix:** the shares of bug 3960. The last holds ten such slots. Larger blocks were not tried.
- **Test:** `test_a_drop_frees_a_store_after_many_new_schemas` in tests/integration/store/test_full_store.py.
  It passes with blocks of 16 KB and with the finder's 64 KB.
