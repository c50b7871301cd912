# 3884. A restore takes back a mark and leaves its rows

- **Found by** a tester of the fixes of loads, a model.
- **Shown:** a table got an object's rows by `INSERT`, marked the object, and was restored to between the two. `ONLY_NEW`
  doubled the rows, though the manual says that a marked object counts as older than all rows. 0.3.0 doubles them too.
- **Cause,** by reading: `Doubts::MayHaveCopy` excepts a mark that a restore took back, so that a mistaken mark can be
  undone.
- **Open.** The catalog sees the same commits when a restore undoes a mistaken mark beside unrelated rows, and that table
  must load the object. Only the rows differ. No fix has been tried.
- **Test,** expected to fail: `test_an_object_whose_rows_the_table_has_is_refused` in
  tests/integration/loads/test_records_of_replaced_tables.py.
