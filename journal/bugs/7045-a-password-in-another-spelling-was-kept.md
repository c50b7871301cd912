# 7045. A password in another system's spelling stayed in the query history

- **Found by** the tester of users' reports, a model.
- **Shown:** `ALTER USER a SET PASSWORD = '...'` got `42704`, and its text was kept whole.
- **Cause:** only what was parsed as a password was hidden.
- **Fix:** `TextWithoutSecret` hides the value of a setting that does not exist, or whose name has `password` or
  `secret` in it.
- **Cost:** each `SET` copies its session's settings once more.
- **Test:** `test_what_may_be_a_password_is_not_kept` in tests/integration/sessions/test_query_history.py.
