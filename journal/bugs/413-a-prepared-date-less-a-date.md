# 413. JDBC's `day - ?` refuses a date once it is prepared (open)

- **Found by** the tester of clients, a model. It is the rest of bug 322; the last release always refused.
- **Shown:** with `setDate`, the first runs are right, and those after `prepareThreshold` get `22P02`.
- **Cause:** the parameter may be days or a date, and is described as `int4`, which the driver then declares.
- **Not fixed, and no change was tried:** the result is a date for days and a number for a date, so one description cannot
  serve both. Describing a `date`, as PostgreSQL does, would refuse asyncpg's `day - $1` with a number.
- **Test:** `test_a_date_less_a_prepared_date` in tests/clients/test_jdbc.py is expected to fail.

**Closed** by [typing parameters in one pass](../parameter-types.md).
