# 2226. `RESET` of a setting with a dot failed

- **Found by** the tester of clients, a model.
- **Shown:** `RESET app.tenant` got `42704`, and the tenant stayed set.
- **Cause:** the connection's first value was asked for, and it had none.
- **Fix:** such a setting goes back to its default, the empty text.
- **Test:** `test_a_setting_of_the_users_own_can_be_reset` in tests/integration/sessions/test_behind_a_pooler.py.
