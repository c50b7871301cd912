# 423. A repeat did not empty or replace again a table that it first used

- **Found by** the tester who recorded clients' requests, a model. One form came from the fix of bug 390.
- **Shown:** after a job's two requests were repeated, a temporary table had rows that the second had discarded, or lacked
  those that it had made.
- **Cause:** having added to a table passed for building on its rows. And a table that a repeat made anew counted as having the
  later requests of its source.
- **Fix:** the request that discarded rows does so again once they are back. A repeat's table has no later request than it.
- **Test:** `test_a_repeat_empties_or_replaces_again_the_table_that_it_first_uses` in
  tests/integration/sessions/test_request_ids.py.
