# 204. With `DISTINCT`, ending one connection ended all that were listed

- **Found by** the tester of the fixes to clients and nodes, a model.
- **Shown:** `SELECT DISTINCT pid, pg_terminate_backend(pid) ... LIMIT 1` gave one row, and ended every listed
  connection. So did `DISTINCT ON` and `ORDER BY ALL`. `LIMIT (SELECT 1)` got `XX000`.
- **Cause:** the fix of bug 114 moved such a call above `LIMIT` only through an `ORDER BY` that did not name it, and
  forgot that a limit can name a column.
- **Fix:** the call moves above all of a query's modifiers. As a key it decides nothing if its arguments are keys before
  it, so a constant takes its place. Otherwise the request is circular: which connections to end depends on having ended
  them. That gets `0A000`.
- **Test:** `test_only_the_connections_in_the_result_are_ended` in tests/integration/cluster/test_truthful_reports.py.
