# 663. A view follows names, where PostgreSQL's follows tables (open)

- **Found by** a model, while it compared the catalogs with PostgreSQL's.
- **Shown:** after `t` is renamed and another `t` is made, a view of `t` reads the new one. `pg_depend` and `pg_rewrite`
  are empty.
- **Why it stays:** the manual promises that a view follows a replaced table, and programs swap tables by renaming.
  Listing dependencies alone would mislead dbt; see [statements-of-tools.md](../statements-of-tools.md). No fix was built.
- **Test:** two expected failures in tests/integration/sessions/test_passing_statements.py.
