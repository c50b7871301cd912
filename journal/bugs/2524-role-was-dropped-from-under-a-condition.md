# 2524. A role was dropped from under a policy's condition

- **Found by** the tester of the fixes to policies, a model.
- **Shown:** under `NOT pg_has_role('temps', 'member')`, a new role of that name opened every row to the old one's
  members. Before [2053](2053-policy-saw-only-own-roles.md) that failed with `42704`.
- **Cause:** only a policy's `TO` kept roles by ID.
- **Fix:** a condition records each role that it names. `DROP ROLE` gets `2BP01`, and a condition whose role is gone
  anyway gets `42704`.
- **Test:** `test_a_condition_keeps_the_role_that_it_names` in tests/integration/access/test_policy_meaning.py.
- **Left:** the conditions of 0.3.0 have no such record.
