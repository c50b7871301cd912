# 2052. A temporary table took a policy's `regclass`

- **Found by** the tester of grants and policies, a model.
- **Shown:** under `has_table_privilege('payroll'::regclass, 'INSERT')`, `CREATE TEMP TABLE payroll` opened every row.
- **Cause:** the name was looked up in each reader's search path.
- **Fix:** a literal that is cast to `regclass` is a source like a table that is read, and follows renames. A policy
  that has no record of an unqualified one gets `42P09`.
- **Test:** `test_a_regclass_keeps_its_table` in tests/integration/access/test_policy_meaning.py.
