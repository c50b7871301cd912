# 400. A repeat did not refill a temporary table that a `DELETE ... WHERE` had emptied

- **Found by** the tester of the fixes, a model. It came from the fix of bug 366.
- **Shown:** a day was staged, taken out again by its date, and tried anew. The repeat added nothing, and the move
  committed no rows.
- **Cause:** only the syntax told whether a table had been emptied.
- **Fix:** a commit that leaves no row of a table, and copies none elsewhere, has discarded them. If it was a request's, its
  repeat deletes again only once those rows are back.
- **Left as it was:** a table that still has rows is taken to have the request's, as a lasting one is.
- **Test:** `test_a_repeat_refills_a_temporary_table_that_a_condition_has_emptied` in
  tests/integration/sessions/test_request_ids.py.
