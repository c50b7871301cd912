# 367. A repeat ran the query of an `EXPLAIN`

- **Found by** the tester of the repeats' fixes, a model. It came from the second fix of bug 261.
- **Shown:** it hung, or timed out at every try.
- **Cause:** the plan's text was noted as that query's answer, and looked for.
- **Fix:** `EXPLAIN` is left out of that search.
- **Test:** `test_a_repeat_does_not_run_the_query_that_it_explains` in tests/integration/sessions/test_request_ids.py.
