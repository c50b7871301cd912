# 4310. ADBC cannot read a catalog's OIDs (open)

- **Found by** the tester of the late fixes, a model. The fix of [4021](4021-sequelize-read-a-date-as-an-instant.md) caused it, and 0.3.0 does not have it.
- **Shown:** through ADBC, `SELECT oid, typname FROM pg_type` fails with "Expected field with 4 bytes but found 8".
- **Cause:** the query's column is described as `oid`, but `COPY (query) TO STDOUT` in binary still writes an `int8`.
- **Fix:** none has landed. The `COPY` needs the same types as its query's description.
- **Test:** none.
