# 4311. An OID that is cast to `bigint` stays an `oid` (open)

- **Found by** the tester of the last fixes, a model.
- **Shown:** `SELECT oid::bigint FROM pg_type` arrives as `oid`, with the right values. 0.3.0 and PostgreSQL send `int8`.
- **Cause,** by reading: the catalogs keep OIDs as `BIGINT`, so the cast is gone from the plan in which the fix of 4021 looks for them.
- **Fix:** none was tried. That of 4021 stays, since it ended wrong dates.
- **Test:** a case of `test_as_in_postgres` in tests/dialect/test_sent_types.py, expected to fail.
