# 7340. A late deletion of the replaced database takes a restored table's file

- **Found** while looking for the like of bug 7051, by a model.
- **Shown:** a table is backed up, dropped and collected. If that deletion lands only after a restore to the same location, the restored
  table's file is gone, and its queries fail. The backup still has the file.
- **Cause:** a file's key follows from its ID, which a restore keeps. A store cannot be told to refuse requests that are already on their way.
- **Open.** No fix was built. Restored files would need new IDs in every index, mask and record, or a generation in `DataKey`, which all nodes,
  caches and `sys.files` would have to know. Refusing a location that was used before is not possible either, since the operator has emptied it.
- **Test:** `test_a_late_deletion_of_the_replaced_database_takes_no_table_file` in tests/integration/store/test_restored_database.py is expected to fail.
