# 302. A repeat in its first try's session made no temporary table

- **Found by** the tester of repeats, a model. It came back with the fix of bug 261.
- **Shown:** the job had dropped its temporary table, whose rows came out otherwise in the repeat. Its next `DROP` hit
  the lasting table of that name.
- **Cause:** a session that sent the first try was assumed to have its tables still.
- **Fix:** every name that the session lacks gets the view that fails.
- **Test:** `test_a_repeat_in_the_same_session_hides_the_lasting_table_too` in tests/integration/sessions/test_request_ids.py.
