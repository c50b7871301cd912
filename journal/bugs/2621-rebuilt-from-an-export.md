# 2621. A table that an export filled before its renaming had no doubts that counted

- **Found by** the tester of the last fixes, a model, from reading. The test then showed it.
- **Shown:** after `COPY` of an export into a new table, which then took the old one's name, `ONLY_NEW` loaded the old
  objects again. So it did after `ONLY_NEW` of the export, after a second rebuild, and once the export was forgotten.
- **Cause:** doubts were copied into a table's record when it got the name, and whether they counted depended on the order
  of the statements. Bugs 2124, 2540 and 2541 had each added a case.
- **Fix:** one rule, which looks only at records. A table that leaves a name leaves its record there (`EarlierTables`).
  `ONLY_NEW` takes an object of such a record only if the present table has nothing but repeats of that table's loads
  (`Doubts`): no other rows, and only patterns that found one of its objects, none of them changed. So a folder may have grown.
- **Not taken:** "only objects that the earlier table had" is simpler, but refuses to reload two folders that have grown.
- **Cost:** every table with rows has a record of one entry. A reload in several statements is refused if an earlier one took
  only new objects, or a corrected one. So is a load after a restore to a replaced table that had other rows.
- **Tests:** from `test_a_table_that_took_a_name_and_has_rows_must_be_told_what_it_has` on, in
  tests/integration/loads/test_only_new.py.
- **Later:** `TakeBack` compared pointers that differ after a checkpoint is loaded, so replicas could differ. It takes only its own
  commit's entries, as `AReplacementTakesTheSameRecordsBackAfterACheckpoint` checks.
