# 373. A repeat read a whole cursor under one timeout

- **Found by** the tester of the repeats' fixes, a model. It came from the second fix of bug 261.
- **Shown:** a request that had fetched it in short parts got `57014` at each repeat's `DECLARE`.
- **Cause:** the search for the first answer counted as one statement.
- **Fix:** each batch of its rows has the timeout anew.
- **Test:** `test_a_repeat_has_a_timeout_for_each_part_of_a_cursor` in tests/integration/sessions/test_request_ids.py.
