# 1600. A condition above a union divided a cell

- **Found** by reading, before any release had it. `SELECT sold < '2026-01-03 12:30', sum(price)` over a `UNION ALL` was
  served by a summary by day, and put that whole day on one side.
- **Cause:** a part serves only if no condition divides its days. The search for those conditions followed the column
  through projections, but a union names its columns anew without any expression.
- **Fix:** the search follows a set operation's columns by position. It gives up at a stored CTE, the only other
  operator that renames so.
- **Test:** `test_a_condition_above_a_union_divides_no_cell`. The random spellings now compare timestamps too.
