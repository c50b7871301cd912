# 339. A `LIMIT` around a query that ends connections was refused

- **Found by** the tester of the fix of bug 276, a model. It came from that fix.
- **Shown:** `FROM (SELECT pg_terminate_backend(pid) ...) LIMIT 100`, as tools write it, got `0A000`.
- **Cause:** a call was moved above the limit only from that query's own columns.
- **Fix:** a limit first goes down through queries that only choose columns. The calls then act for the rows that pass.
- **Not changed:** with a sort, filter, join or set operation between the two, the query is still ambiguous, and refused.
- **Test:** `test_only_the_connections_of_the_result_are_ended` in tests/integration/cluster/test_truthful_reports.py.
