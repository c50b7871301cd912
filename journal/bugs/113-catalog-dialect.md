# 113. The catalogs' dialect held in the wrong places

- **Found by** the tester of clients, a model.
- **Shown:** 7 / 2 was 3 for a user's table; `format('%s', NULL)` was NULL.
- **Cause:** a `WITH` query hid its name everywhere, `format` was `printf`, and only a query's own `ORDER BY` was
  changed.
- **Fix:** `WithScopes` knows where a name holds, `pg_format` is PostgreSQL's function, and aggregates and windows sort
  as the query does.
- **Test:** `test_only_catalog_queries_have_postgres_meanings` in tests/integration/cluster/test_truthful_reports.py.
