# 2224. `current_schema()` named a schema that did not exist

- **Found by** the tester of clients, a model.
- **Shown:** under `staging, public` without `staging`, it was `staging`, though new tables went to `public`.
- **Cause:** only the user's own name was looked up.
- **Fix:** it is the first that exists, or NULL.
- **Test:** `test_the_current_schema_is_the_first_that_exists` in tests/integration/sessions/test_behind_a_pooler.py.
