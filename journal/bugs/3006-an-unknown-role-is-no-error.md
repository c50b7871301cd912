# `pg_has_role` of an unknown role is false in a policy (open)

- **Found by** the fixer of access, a model, beside bug 3001.
- **Shown:** under `NOT pg_has_role('temps_' || current_user, 'member')`, dropping that role opens every row.
- **Cause:** users know only their own roles, so the function gives false for any other name, and no error.
- **Tried:** an error in policies. It was taken back before it was run, since it would fail policies that work today and take
  roles' names from a column. Only a constant name should fail, and `to_regrole` must then be told from it.
- **Test:** expected to fail in tests/integration/access/test_named_objects.py.
