# 43. A query that waited for an equal one lost its version

- **Found by** the tester of writes, a model.
- **Shown:** `72000` for the version that was current when it began.
- **Cause:** a statement pinned the tables that it had not looked up for one minute from its start.
- **Fix:** that minute now begins after all its waits: for an equal query, in the queue, and for a `PIVOT`'s columns.
- **Test:** `test_a_query_that_waits_for_an_equal_one_keeps_its_version` in tests/integration/limits/test_long_waits.py.
