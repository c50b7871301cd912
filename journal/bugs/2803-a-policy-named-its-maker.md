# 2803. A policy kept its maker from being dropped

- **Found** by the fixer of access, a model, in the fix of 2524.
- **Shown:** `DROP USER` got `2BP01` for whoever had made a policy with `pg_has_role`.
- **Cause:** `current_user` is bound to a constant, which was recorded as a named role.
- **Fix:** the maker is recorded only if the text quotes that name.
- **Test:** `test_a_condition_does_not_name_its_maker` in tests/integration/access/test_policy_meaning.py.
