# 4311. An OID that is cast to `bigint` arrives as an `oid` (open)

- **Found by** the tester of the late fixes, a model. The fix of [4021](4021-sequelize-read-a-date-as-an-instant.md) caused it, and 0.3.0 does not have it.
- **Shown:** `SELECT oid::bigint FROM pg_type` has the type `oid`. `oid::bigint + 0` and `oid::text` have the right types.
- **Cause,** inferred: the column is a `bigint` inside, so the cast leaves no trace in the plan.
- **Fix:** none has landed.
- **Test:** none.
