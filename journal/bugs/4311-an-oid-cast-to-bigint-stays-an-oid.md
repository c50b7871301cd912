# 4311. An OID that was cast to `bigint` stayed an `oid`

- **Found by** the tester of the last fixes, a model. The fix of 4021 caused it, and no release had it.
- **Shown:** `SELECT oid::bigint FROM pg_type` arrived as `oid`, and took 4 bytes in a binary `COPY`. 0.3.0 and PostgreSQL send `int8`.
- **Cause:** the catalogs keep OIDs as `BIGINT`, so the cast was gone from the plan in which the fix of 4021 looks for them.
- **Fix:** in a query of the catalogs, the operand of such a cast is put in `coalesce(x, NULL)`, and so counts as computed.
- **Wrong guess:** the binder also drops a `coalesce` with one operand.
- **Test:** cases of `test_as_in_postgres`, and `test_a_binary_copy_has_the_described_types`, in tests/dialect/test_sent_types.py.
