# 90. An open transaction went on reading by a revoked grant

- **Found by** the reader of the promises, a model.
- **Shown:** rows after `REVOKE` or `NOADMIN`, for as long as the transaction ran statements.
- **Cause:** a transaction judged all reads by the grants of its snapshot.
- **Fix:** each further statement also takes the newest grants, and is refused what they no longer open. It never hides
  a column instead, since an `UPDATE` would then write files without it. Rows of a query that has begun, as a cursor's,
  still arrive.
- **Test:** `test_a_revocation_reaches_an_open_transaction` in tests/integration/access/test_past_rights.py.
- **Cost:** one round trip to the replicas for each such statement, except for the built-in administrator and `INSERT
  ... VALUES`. Not measured.
- **Changed test:** one in test_grants_over_time.py expected the read to succeed.
