# 92. Past reads were refused after 10,000 temporary tables

- **Found by** the tester of writes, a model.
- **Shown:** a false `72000` for a table in retention, if an earlier schema of the search path lacked it.
- **Cause:** once the catalog forgot any name, it could no longer tell for any other that no table had had it.
- **Fix:** temporary names leave no doubt behind, and others only for names with the same 16-bit hash.
- **Test:** `test_many_forgotten_names_hide_no_other_table` in tests/integration/versions/test_expired_neighbours.py.
- **Cost:** up to 65,536 small entries in checkpoints. With very many distinct lasting names expired, a lookup in an
  earlier schema can still meet one. The schema's name in the query avoids that.
