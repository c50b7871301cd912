# 4560. An idle cast made two grouping keys in `CREATE TABLE AS`

- **Found by** the tester of times, a model. No release has it.
- **Shown:** `CREATE TABLE AS SELECT d::date, id, count(*) ... GROUP BY GROUPING SETS ((1, 2), (d))` stored NULL dates that the query does not give.
- **Cause and fix:** those of [4552](4552-an-idle-cast-failed-create-table-as.md). The plan that runs no longer has idle casts.
- **Beside it (4561):** a load of finer values into a column that a query made from `::timestamptz(0)` gets `22P02`, where 0.3.0 stored
  the fractions. A load never changes a value, so that stays, and the changelog says so.
- **Test:** the tables `totals` and `stamped_totals` in tests/dialect/cases/time_precision.sql.
