# 450. A repeat does not refill a temporary table that was rebuilt from itself

- **Found by** the tester of the repeats' fixes, a model. It is a rest of bugs 390 and 401.
- **Shown:** day 1 was staged and deduplicated by `CREATE OR REPLACE`, and the table emptied. After day 2, the repeats
  of day 1 left it empty, and its move committed no rows. 6ad3da6 does the same.
- **Cause:** rebuilding counts as a use of the rows, so emptying the table afterwards discards nothing.
- **Open:** it should count as an amendment that keeps the earlier requests unread.
- **Test:** `test_a_repeat_brings_back_discarded_rows_whose_table_was_rebuilt_from_itself` in
  tests/integration/sessions/test_request_ids.py, which is expected to fail.
