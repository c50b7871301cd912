# 663. A view followed names, where PostgreSQL's follows tables (fixed)

- **Found by** a model, while it compared the catalogs with PostgreSQL's.
- **Shown:** after `t` was renamed and another `t` was made, a view of `t` read the new one. `pg_depend` and `pg_rewrite`
  were empty.
- **Fix:** the catalog ties a view in PostgreSQL's dialect to its tables; see [tied-views.md](../tied-views.md).
- **Test:** tests/dialect/cases/views.sql and tests/dialect/test_tied_views.py.
