# 368. A later request's temporary table passed for the repeat's, if it was made from another

- **Found by** the tester of the repeats' fixes, a model. It is the rest of bug 314.
- **Shown:** day 2's table read a table that day 1 had added to, and stayed after day 1's repeat.
- **Cause:** having read a request's rows was taken for having its changes.
- **Fix:** a table that is made anew begins a new span (bug 366). It stays only if the repeat reads its rows.
- **Test:** `test_a_table_that_a_later_request_made_from_another_is_not_the_repeats` in
  tests/integration/sessions/test_request_ids.py.
