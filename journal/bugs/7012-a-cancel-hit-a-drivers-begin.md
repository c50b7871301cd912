# A cancel hit a driver's BEGIN or SAVEPOINT

- **Found by** the tester of clients, a model.
- **Shown:** while a coordinator had no free thread, JDBC's `DELETE` timed out, was rolled back, and had committed. With ODBC or
  `autosave`, a commit succeeded without an earlier row.
- **Cause:** a cancel that came during the wait for a thread was thrown at the request's first statement, which the driver had put
  there and counted on.
- **Fix:** `pgwire::IsControl` lists the statements that no cancel, timeout or refusal reaches. The cancel passes over them to the
  first work. See [the design](../control-statements.md), also for the cost.
- **Test:** tests/integration/limits/test_no_free_thread.py, tests/clients/test_random_cancels.py and
  `ACancelPassesOverControlStatements`.
