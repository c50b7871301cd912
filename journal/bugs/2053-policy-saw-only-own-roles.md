# 2053. A policy saw only the reader's own roles

- **Found by** the tester of grants and policies, a model.
- **Shown:** `author NOT IN (SELECT rolname FROM pg_roles)` opened other users' rows.
- **Cause:** a subquery got the catalogs as its reader sees them.
- **Fix:** conditions see all users in `pg_roles`, its kin and `sys.users`.
- **Test:** `test_a_policy_sees_all_users` in tests/integration/access/test_policy_meaning.py.
- **Cost:** whoever administers a table can learn users' names through a policy and a second user.
