# 770. A view followed the names of columns

- **Found by** a model, while it fixed bug 663.
- **Shown:** after `RENAME a TO b` and `ADD a`, a view of `a` read the new column. PostgreSQL's reads `b`.
- **Fix:** a view's [ties](../tied-views.md#columns) hold its columns' present names too.
- **Test:** tests/dialect/test_tied_views.py and cases/views.sql.
