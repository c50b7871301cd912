# 361. `INSERT` ignored a field or an index after a column's name

- **Found by** the tester of the core, a model, as a lead.
- **Shown:** `INSERT INTO t (x[2]) VALUES ('{5}')` stored the whole list, and `(n.a)` was accepted for a number. `MERGE`
  did the same.
- **Cause:** DuckDB's grammar accepts them, and its transformer kept only the name.
- **Fix:** `0A000` (insert-into-a-part.patch). `UPDATE` refuses them too, and DuckDB gives them no meaning.
- **Test:** two cases of the refused statements in tests/integration/queries/test_sql_queries.py.
