# 450. A repeat does not refill a temporary table that was rebuilt from itself

- **Found by** the tester of the repeats' fixes, a model. It is a rest of bugs 390 and 401.
- **Shown:** day 1 was staged and deduplicated by `CREATE OR REPLACE`, and the table emptied. After day 2, the repeats
  of day 1 left it empty, and its move committed no rows. 6ad3da6 does the same.
- **Cause:** rebuilding counts as a use of the rows, so emptying the table afterwards discards nothing.
- **At first left open:** it should count as an amendment that keeps the earlier requests unread.
- **Closed** with its whole kind: [a repeat is never executed](../repeats.md), so it shows no rows and leaves no table.
- **Test:** `test_a_repeat_that_changes_a_temporary_table_is_told_of_the_commit_and_disconnected` in
  tests/integration/sessions/test_request_ids.py.
