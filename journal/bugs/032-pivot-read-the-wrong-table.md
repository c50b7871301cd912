# 32. `INSERT ... PIVOT` read the wrong table

- **Found by** the tester of writes, a model.
- **Shown:** a row of NULLs was committed when the transaction had created both tables.
- **Cause:** the query for the pivot's columns got the target's files for any scan with the target's ID. All new tables
  have the ID 0, and all versions of a table share one.
- **Fix:** a query's scans are only watched, and keep the tables that they were bound to. A write whose pivot reads its
  target starts over after a conflict.
- **Test:** the two tests `test_a_pivot_finds_its_columns_...` in tests/integration/sessions/test_one_snapshot.py.
