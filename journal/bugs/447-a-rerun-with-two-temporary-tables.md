# 447. A rerun that filled one temporary table from another left a stand-in

- **Found by** the tester of the repeats' fixes, a model. It came from the fix of bug 401.
- **Shown:** a day's job with two staging tables was run again in its session, and every later `TRUNCATE` got `42809`.
- **Cause:** any read of a refilled table for another was doubted, since it might hold other rows than at first.
- **Fix:** it is not doubted if both the first try and the repeat found the table empty.
- **Left by that:** if the request also empties the first table, or the two are filled by different requests, the second
  still becomes a stand-in. Of 164 random jobs with one or two staging tables, 14 ended so when a day was run twice, and
  6ad3da6 ran all of those rightly. Undoing the doubt would bring back silent wrong rows (bugs 401 and 423).
- **Closed** with its whole kind: [a repeat is never executed](../repeats.md), so it shows no rows and leaves no table.
- **Test:** `test_a_repeat_that_changes_a_temporary_table_is_told_of_the_commit_and_disconnected` in
  tests/integration/sessions/test_request_ids.py.
