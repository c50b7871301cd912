# 366. Two repeats refilled a temporary table and did not empty it

- **Found by** the tester of the repeats' fixes, a model. It came from the fix of bug 315.
- **Shown:** one request filled it and the next moved its rows out. After both were repeated in their session, the next
  day stored those rows again.
- **Cause:** a table had a set of requests, without an order, and emptying it dropped the first.
- **Fix:** the session numbers its requests, and a table has a span of them. A repeat that builds on a later request's
  rows leaves the table alone. That also takes less memory than the sets.
- **Also:** the tester's random jobs then found a swap of names that was left half made. That table now gets a stand-in.
  And only a `DELETE` without a condition counts as emptying a table.
- **Test:** `test_repeats_move_the_rows_of_a_temporary_table_once` in tests/integration/sessions/test_request_ids.py.
