# 303. A repeat failed a query that had succeeded at first

- **Found by** the tester of repeats, a model. It came from the fix of bug 239.
- **Shown:** the same text had failed later, before the next write. Every repeat failed the first of the two.
- **Cause:** a failure was known by its text and the writes before it.
- **Fix:** also by how often that query has succeeded since.
- **Test:** `test_a_query_that_failed_the_second_time_fails_only_then_in_the_repeat` in
  tests/integration/sessions/test_request_ids.py.
