# `IN` and `EXISTS` ignored a join by ranges in their subquery

- **Found by** the tester of plans, a model.
- **Shown:** a subquery that listed 20 of 100 products gave the rows of 80 or more, so a `DELETE` took 8,000 rows for 2,000.
  It was new in 0.5.0, and took tables of any size.
- **Cause:** the kernels run the side of a semi, anti or mark join without the steps that only repeat its rows. A join by
  ranges had become such a step, though it also drops the rows that lie in no range.
- **Fix:** ranges have a kind of step of their own, and `Step::may_drop_rows` is true for every kind but the one that is
  known to drop none. DuckDB now computes such a side. The match of a join without keys may stay with the side's table,
  since it tests only that the other table has rows.
- **Cost:** see [the short cuts](../short-cuts.md#what-the-fixes-cost).
- **Test:** tests/answers/range_joins.sql, which also has `UPDATE`, `MERGE` and `CREATE TABLE AS`.
