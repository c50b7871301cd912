# 2540. A rebuilt table with one load of its own got no doubts

- **Found by** the tester of the fixes to loads, a model. After a backfill and a swap, `ONLY_NEW` loaded everything again.
- **Cause:** the fix of bug 2124 took any record for proof that loads had filled the table, and dropped all doubts at the
  first load into an empty one.
- **Fix:** the record notes whether a statement has brought other rows, and doubts count from then on. The kind of
  statement decides, so an emptied table is covered too. A table of 0.3.0 has no such note for its earlier rows.
- **Test:** `test_a_table_that_took_a_name_and_has_rows_must_be_told_what_it_has` in
  tests/integration/loads/test_only_new.py.
