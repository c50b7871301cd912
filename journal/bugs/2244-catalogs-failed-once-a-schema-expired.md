# 2244. The catalogs of the past failed once a schema had expired

- **Found by** the tester of the operator's tools, a model.
- **Shown:** under `SET as_of`, `information_schema.tables` gave `XX000` for a table with a longer retention than its
  schema's.
- **Cause:** the list had the table but not its schema.
- **Fix:** the catalogs presume the schema of each listed table, as a query's look-up does.
- **Test:** `test_catalogs_list_a_past_whose_schema_has_expired` in tests/integration/versions/test_what_comes_back.py.
