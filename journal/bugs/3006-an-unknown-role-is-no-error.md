# `pg_has_role` of an unknown role is false in a policy

- **Found by** the fixer of access, a model, beside bug 3001.
- **Shown:** under `NOT pg_has_role('temps_' || current_user, 'member')`, dropping that role opens every row.
- **Cause:** users know only their own roles, so the function gives false for any other name, and no error.
- **Fix:** a policy sees all roles, so there an unknown name is `42704`, and NULL gives NULL, as in PostgreSQL. If the name
  comes from the policy's own row, that row is hidden.
- **Rejected:** failing only for a constant name. `NOT EXISTS` over a table of barred roles would still have opened its rows.
- **Cost:** a policy that relied on false for a missing role needs `to_regrole`. Each row with an unknown name throws: 200,000
  rows, half of them such, took 1.7 s in place of 0.12 s.
- **Test:** `test_a_role_that_does_not_exist_opens_no_row` in tests/integration/access/test_named_objects.py.
