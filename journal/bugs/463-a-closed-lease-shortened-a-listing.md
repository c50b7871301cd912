# 463. A transaction whose lease was closed listed only some of its tables

- **Found by** the last record of clients' requests. The tester of the core, a model, had extended its checker.
- **Shown:** after its coordinator's pause, a transaction's `sys.tables` had 2 rows of 9. 6ad3da6 passes the test.
- **Cause:** listings leave out expired tables, so that one does not hide the past of the others. That also held for a
  transaction's own version, which expires once its lease is closed.
- **Fix:** there the listing gets `72000`, as a read of such a table does.
- **Wrong guess:** a first test had only one table, and passed: a version with no readable table was refused already.
- **Test:** `test_a_transaction_whose_lease_was_closed_lists_all_its_tables_or_none` in
  tests/integration/versions/test_expired_neighbours.py.
