# 417. A rerun stored a day twice if its `TRUNCATE` was a request of its own

- **Found by** the tester of the fixes, a model. It is the rest of bug 366.
- **Shown:** the staging request's repeat refilled the new table, that of the `TRUNCATE` did nothing, and the next day
  stored both.
- **Cause:** a request of nothing but changes to existing temporary tables was never made again.
- **Fix:** it is, where the repeats of earlier requests have set the table back to before it.
- **Left as it was:** otherwise it is made once, also if the table has been emptied or replaced.
- **Test:** `test_a_request_of_nothing_but_a_truncate_is_made_again_after_the_one_before_it` in
  tests/integration/sessions/test_request_ids.py.
