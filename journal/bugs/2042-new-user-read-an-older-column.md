# 2042. A new user read a column that was dropped before she existed

- **Found by** the tester of grants and policies, a model.
- **Shown:** through a grant to `PUBLIC` and `AT (VERSION => ...)`.
- **Cause:** everyone was a member of `PUBLIC` since version 0.
- **Fix:** a user records the version of her creation, which dates that membership. Users of earlier releases have none.
- **Test:** `test_a_grant_to_everyone_counts_from_a_users_creation` in tests/integration/access/test_user_identity.py.
