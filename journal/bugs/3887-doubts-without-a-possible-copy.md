# 3887. `ONLY_NEW` refuses more than the manual says

- **Found by** a tester of the fixes of loads, a model.
- **Shown:** a table was restored across a replacement that had loaded only other objects, and its reload in one statement
  got `55000`. So did a table for an object of an unrelated one, after tables of both names had been renamed to one spare
  name and dropped. 0.3.0 loads both.
- **Cause,** by reading: restored entries have the restore's version. And a drop does not end the following of a name in
  `EarlierTables::SeenBy`.
- **Fix:** that of bug 3880 mends the first. And a name is no longer followed once an unrelated table is renamed to it.
- **Cost:** that table's loads are unknown to the first name, as any other table's are.
- **Test:** `test_a_restored_table_loads_again` in
  tests/integration/loads/test_records_of_replaced_tables.py. The spare name is in
  `test_a_table_that_cannot_have_a_copy_loads_again`.
