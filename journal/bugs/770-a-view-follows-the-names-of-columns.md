# 770. A view follows the names of columns (open)

- **Found by** a model, while it fixed bug 663.
- **Shown:** after `RENAME a TO b` and `ADD a`, a view of `a` reads the new column. PostgreSQL's reads `b`.
- **A fix** needs ties for columns as for tables. Their IDs would not do, since `CREATE OR REPLACE TABLE` gives new ones.
  None was built.
- **Test:** an expected failure in tests/dialect/test_tied_views.py.
