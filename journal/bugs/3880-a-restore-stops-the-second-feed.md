# 3880. A restore stops a table's second feed

- **Found by** a tester of the fixes of loads, a model.
- **Shown:** two `ONLY_NEW` jobs fed a table, which was restored. Each folder got a new object. Whichever job ran second got
  `55000` from then on, also in the restore's transaction. Without the new objects both load. 0.3.0 loads everything.
- **Cause,** by reading: since the fix of bug 3514 a restore leaves an earlier table, and `Doubts::MayHaveCopy` takes any
  new object for a possible export of it.
- **Fix:** that part is undone. A restored table has its version's record, and only other tables see what the restore undid.
  `AgreesWithASetForEachVersion` again takes every object with `ONLY_NEW`.
- **Cost:** bug 3900 is open again.
- **Test:** `test_a_restored_table_loads_again` in
  tests/integration/loads/test_records_of_replaced_tables.py.
