# 427. `to_regclass` in a repeat saw the present

- **Found by** the tester of the fixes, a model. It is the rest of bug 363.
- **Shown:** a job that creates its table if that function finds none got `22023` at every repeat.
- **Cause:** only a query that names a table of the catalogs got its first answer.
- **Fix:** so does one that reads no user's table and calls such a function.
- **Test:** `test_a_repeat_finds_by_to_regclass_what_its_first_try_did` in
  tests/integration/sessions/test_request_ids.py.
