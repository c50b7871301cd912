# 38. What a failed statement read did not count for conflicts

- **Found by** the tester of writes, a model.
- **Shown:** a `MERGE` failed because a row existed. After `ROLLBACK TO`, a write that relied on it committed, though a
  rival had deleted the row.
- **Cause:** reads were noted only after success.
- **Fix:** under a savepoint, a statement's tables are collected as it ends. A failed query counts by its conditions,
  and a failed write with every row. Errors about names count for nothing. Also, the 64 remembered reads are now counted
  for each table, as the manual says.
- **Test:** `test_what_a_failed_statement_read_counts` and the next, in tests/integration/sessions/test_one_snapshot.py.
