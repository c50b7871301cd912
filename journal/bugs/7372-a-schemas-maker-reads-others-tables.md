# 7372: A schema's maker reads what others put there (open)

- **Found by** the manual's checker, a model, among [its caveats](../caveats-of-the-manual.md).
- **How it showed.** Ada has `CREATE ON DATABASE`, makes a schema, and lets Bob create tables in it. She can then read his table, which
  PostgreSQL refuses. The manual promises that such a `GRANT` gives no more here.
- **Cause.** A schema's maker gets `ADMIN` on it, which covers all its tables and lifts their row policies.
- **Tried.** No fix. It needs a level that may drop a schema and grant on it, without opening its tables.
- **Test.** `test_a_schemas_maker_cannot_read_what_others_put_there` in tests/differential/test_caveats.py passes on PostgreSQL, and is expected to fail on Varve.
