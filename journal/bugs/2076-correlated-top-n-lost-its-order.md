# A correlated top-N lost its written order

- **Found by** the tester of the dialect, a model.
- **Shown:** `jsonb_agg` over a correlated `ORDER BY day DESC LIMIT 3` gave `[1, 2]` for `[2, 1]`.
- **Cause:** the rewrite replaces the sort by a filter on a row number, and nothing sorted by that number afterwards.
- **Fix:** the kept rows are sorted by it. A further `LIMIT`, or a window without keys, first numbers its sorted input
  (`written-order-of-correlated-rows.patch`).
- **Test:** tests/dialect/cases/clauses.sql.
- **Wrong guess:** that the sort was enough. Four rows passed, but with 100,000 `row_number() OVER ()` still differed,
  since dividing rows into partitions shuffles them.
- **Cost:** one more sort of the kept rows, unless the limit is 1. It was not measured.
