# 199. A transaction that had written kept using a revoked warehouse

- **Found by** the tester of the fixes to writes and the past, a model.
- **Shown:** its queries went on there after `REVOKE`.
- **Cause:** its snapshot listed warehouses from a copy that was made before the revocation was heeded.
- **Fix:** the list leaves out those that the user has lost since the copy was made. Those that the transaction created
  stay.
- **Test:** `test_a_revoked_warehouse_is_closed_to_a_transaction_that_has_written` in tests/integration/access/test_users.py.
- **Left as it is:** `ROLLBACK TO` gets `42501` if it would keep a write that is no longer allowed. That transaction
  could not commit either.
