# 2731. DuckDB's lists missed a past table whose schema had expired

- **Found** by the tester of access, a model.
- **Shown:** under `as_of`, `SHOW ALL TABLES` and `duckdb_tables()` lacked a table that could be read.
- **Cause:** the fix of 2244 reached only PostgreSQL's catalogs.
- **Fix:** DuckDB's scan of schemas presumes that of each listed table too.
- **Test:** `test_catalogs_list_a_past_whose_schema_has_expired` in tests/integration/versions/test_what_comes_back.py.
