# 2058. A policy's subquery beside a dropped or closed column got `XX000`

- **Found by** the tester of grants and policies, a model.
- **Shown:** even if it did not need that column.
- **Cause:** the check for needed columns optimised a plan that held references to look-ups.
- **Fix:** each look-up is checked by itself. A needed column gets `42703`.
- **Test:** `test_a_subquery_fails_only_for_a_column_that_it_needs` in tests/integration/access/test_policy_meaning.py.
- **Not taken:** replacing the references in that plan. Nothing in it uses a scalar subquery's column, which would have
  become NULL.
