# 79. Later grants opened the columns that a `RESTORE` took away

- **Found by** the tester of reuse and rights, a model.
- **Shown:** `ssn` of a mistaken replacement, by `AT` and `table_changes`, to a user who was granted `READ` after the
  repair.
- **Cause:** the past's columns were opened by today's IDs, which meant others before the restore.
- **Fix:** `Sight` (src/catalog/access/visibility.cpp) is the one judge of what a user sees, and follows columns with `ColumnTrail`
  (bug 78). A restore to another epoch of the same table now also ends grants on columns, and a grant on a column
  conflicts with a concurrent change of columns.
- **Test:** `test_columns_that_a_restore_took_away_stay_closed` and
  `test_a_grant_on_a_column_does_not_pass_to_another_with_its_id` in tests/integration/access/test_past_rights.py;
  tests/stored_formats/test_stored_pasts.py.
