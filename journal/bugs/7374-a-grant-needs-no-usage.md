# 7374: A grant on a table works without `USAGE` of its schema (open)

- **Found by** the manual's checker, a model, among [its caveats](../caveats-of-the-manual.md).
- **How it showed.** After `GRANT SELECT ON hr.pay` alone, the user can read the table. PostgreSQL refuses her until she has `USAGE` on `hr`.
  So a script that grants tables widely, and admits users by schema, opens more here. The manual promises that a `GRANT` gives no more.
- **Cause.** Everyone has `USAGE` of every schema. Revoking it is refused, but a new schema of PostgreSQL needs no revocation.
- **Tried.** No fix. It would close tables that grants have opened since the first release, so stored grants would need a migration.
- **Test.** `test_a_grant_on_a_table_needs_usage_of_its_schema` in tests/differential/test_caveats.py passes on PostgreSQL, and is expected to fail on Varve.
