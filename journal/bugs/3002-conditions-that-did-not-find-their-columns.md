# Three kinds of condition did not find their columns

- **Found** as a lead by an earlier tester, and repeated by the fixer of access, both models.
- **Shown:** `schema.table.column` and `(SELECT ...) = ANY (array_column)` were refused. `#2` was accepted, and then read another
  column or none.
- **Cause:** the row was bound without its schema; a lambda can hold no subquery; and a stored condition has only the columns that it uses.
- **Fix:** a condition keeps its table's schema, and the columns before a position. An outer lambda passes the subquery's value in.
- **Test:** in tests/integration/access/test_named_objects.py.
