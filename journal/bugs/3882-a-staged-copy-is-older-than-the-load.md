# 3882. A staged copy can be older than the name's load

- **Found by** a tester of the fixes of loads, a model.
- **Shown:** a staging table loaded an object and was copied. Then the live table loaded it, and the copy took that name.
  `ONLY_NEW` doubled the rows. It refuses if the live table loaded first. 0.3.0 doubles them; a build from before the fix of
  bug 3514 refused.
- **Cause,** by reading: `Doubts::MayHaveCopy` takes an object's first load by a table of the name for its first load
  anywhere.
- **Open.** No fix has been tried.
- **Test,** expected to fail: `test_an_object_whose_rows_the_table_has_is_refused` in
  tests/integration/loads/test_records_of_replaced_tables.py.
