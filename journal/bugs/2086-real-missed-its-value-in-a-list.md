# A `real` missed its value in a list with a large integer

- **Found by** the tester of a user's work, a model.
- **Shown:** `weight IN (0.49, 40000)` missed 0.49.
- **Cause:** the integer widened the whole list to `float8`.
- **Fix:** several constants beside a `real` become `real`s first. The exception for `IN` in the comparison's own rule
  is gone, so one constant, or a column, compares as `float8`, as in PostgreSQL.
- **Test:** tests/dialect/cases/quoted_values.sql.
- **Cost:** none.
