# 3941. A restore across tables stops a feed

- **Found by** a tester of the late fixes, a model, while trying those of bugs 3880 and 3887.
- **Shown:** a table loaded an object, was replaced, swapped or undropped, and was restored to before the load. After an `INSERT`,
  or the load of a new object, `ONLY_NEW` got `55000` for the undone one. With nothing in between it loads. 0.3.0 always does.
- **Cause,** by reading: only the record that the restore itself undid counts as the table's own past. That of the dropped table,
  whose version was restored, still raises doubts.
- **Open.** No fix was tried.
- **Test,** expected to fail: `test_a_restored_table_loads_again[and written since]` in
  tests/integration/loads/test_records_of_replaced_tables.py.
