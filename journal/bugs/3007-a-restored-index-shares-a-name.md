# A restored index shares another's name

- **Found** as a lead by an earlier tester, and repeated by the fixer of access, both models.
- **Shown:** an index went with its column, and another table's took its name. After `RESTORE`, `pg_indexes` has both.
- **Cause:** unlike `UNDROP`, `RESTORE` does not call `StageFreeKeyNames`.
- **Fix:** it does now, and the catalog lets `WRITE` do so within a `RESTORE`. Sorted copies and summaries get a number in the
  same way, also at `UNDROP` and `SET SCHEMA`.
- **Rejected:** letting the catalog choose the name. The commit could choose another than its transaction had seen.
- **Test:** `test_an_index_or_summary_that_comes_back_does_not_share_a_name` in tests/integration/access/test_named_objects.py.
