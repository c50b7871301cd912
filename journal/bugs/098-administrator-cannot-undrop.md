# 98. A table's administrator could not undrop it

- **Found by** the tester of reuse and rights, a model.
- **Shown:** `42501`, for want of `WRITE` on the schema.
- **Cause:** an undrop is logged as a clone, and was checked as one.
- **Fix:** it needs only `ADMIN` on the table.
- **Test:** `test_a_tables_administrator_undrops_it` in tests/integration/access/test_past_rights.py.
- **Beside it,** from the same tester: `has_column_privilege` knows grants on columns, and a schema's comment needs a
  grant on the schema.
