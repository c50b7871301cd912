# 275. A second repeat in a new session replaced a temporary table again

- **Found by** the tester of the fixes to answers, a model.
- **Shown:** a mark moved with each repeat, so a job skipped 10 rows of 30.
- **Cause:** a session remembered its first tries (bug 238), but not the repeats whose temporary tables it had kept.
- **Fix:** both commit through one function, which remembers them.
- **Test:** `test_a_repeat_in_the_same_session_replaces_no_temporary_table_again` in
  tests/integration/sessions/test_request_ids.py.
