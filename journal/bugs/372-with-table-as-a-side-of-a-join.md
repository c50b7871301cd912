# 372. A correlated `WITH` table gave the rows of every outer row

- **Found by** the oracles (seed 9209, query 1224), run by the developer of answers, a model.
- **Shown:** counts were too large if a further subquery, itself correlated, had that table as a side of a join.
- **Cause:** such a scan is marked as uncorrelated, so that it gets joined with the inner subquery's outer rows. A join
  took the mark at its word, and left that side as it was.
- **Fix:** joins count it as correlated (with-table-beside-a-join.patch).
- **Checked:** of 630 combinations of tables, joins and subqueries, 100 differed from PostgreSQL, and now none.
- **Test:** "a correlated WITH table keeps to its outer row" in tests/answers/subqueries.sql.
