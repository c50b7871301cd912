# Closing an unused named cursor of psycopg failed its transaction

- **Found by** the tester who read the journal, a model.
- **Shown:** `42P01` for `pg_cursors`.
- **Cause:** the view was missing.
- **Fix:** it exists, and is empty. So psycopg sends no `CLOSE` for a cursor that it did not declare itself, which then ends with
  its transaction.
- **Test:** `test_psycopg_closes_a_named_cursor_that_it_has_not_used`.
