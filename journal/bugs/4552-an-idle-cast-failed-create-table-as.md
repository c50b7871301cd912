# 4552. An idle cast of a time failed `CREATE TABLE AS`

- **Found by** the tester of the fixes to SQL, a model. No release has it.
- **Shown:** `CREATE TABLE AS SELECT array_agg(DISTINCT d::date ORDER BY d)` was refused.
- **Cause:** the fix of [4025](4025-a-made-column-forgets-its-time-precision.md) bound every new table's query with its idle casts, so the
  operand no longer equalled the sort key.
- **Fix:** the plan that runs is bound as before. Only if a column would have a precision is the query also bound with those casts,
  to see whether one lifts it. If that fails, the columns keep all places. The same tester saw that `NULL::timestamptz(0)` lost its
  precision, since the binder dropped the call. It no longer does.
- **Cost:** such a query is bound three times.
- **Test:** the tables `sorted` and `sorted_by_key` in tests/dialect/cases/time_precision.sql.
