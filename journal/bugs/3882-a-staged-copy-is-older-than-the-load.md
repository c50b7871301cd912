# 3882. A staged copy can be older than the name's load

- **Found by** a tester of the fixes of loads, a model.
- **Shown:** a staging table loaded an object and was copied. Then the live table loaded it, and the copy took that name.
  `ONLY_NEW` doubled the rows. It refuses if the live table loaded first. 0.3.0 doubles them; a build from before the fix of
  bug 3514 refused.
- **Cause,** by reading: `Doubts::MayHaveCopy` takes an object's first load by a table of the name for its first load
  anywhere.
- **Fix:** a record notes when a rename or a clone brought its table to its name, and no rows count as older than that,
  unless the earlier table had their objects.
- **Cost:** a table that was filled under another name gets `55000` for what its predecessor loaded meanwhile, as it did before
  the fix of bug 3514. The test of a load "beside older rows" is gone, since the catalog cannot tell its history from this one.
- **Test:** `test_an_object_whose_rows_the_table_has_is_refused` in
  tests/integration/loads/test_records_of_replaced_tables.py.
