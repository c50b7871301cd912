# 114. Ending the slowest query's connection ended them all

- **Found by** the tester of clients, a model.
- **Shown:** one row in the answer, and three connections ended.
- **Cause:** result columns are computed below `ORDER BY` and `LIMIT`, and dropped if nothing reads them.
- **Fix:** `SignalOnlyForResultRows` lifts these calls above the limit and keeps them. The first form left out `INSERT
  ... SELECT`.
- **Test:** `test_only_the_connections_of_the_result_are_ended` in tests/integration/cluster/test_truthful_reports.py.
