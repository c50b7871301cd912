# 357. A `UNION ALL` on the coordinator could hang, and ignore cancels

- **Found by** the oracles (seed 9100, query 3826; seed 9137, query 2064), run by the developer of answers, a model.
- **Shown:** two branches with `ASOF FULL JOIN` never ended. Nor did two joins of 3 million generated rows.
- **Cause:** DuckDB lets what feeds a large later branch wait for the earlier branch. That one waits until its rows are
  fetched, and the first fetch waited until only the result's pipelines were left. With every task parked, none saw
  the cancel. DuckDB's larger buffer hides it for small results.
- **Fix:** the first fetch also starts once every task waits for it (union-streams-its-first-branch.patch).
- **Wrong guess:** the recursive `WITH` of the first query. The oracles' report looked like a crash.
- **Test:** tests/integration/queries/test_streamed_unions.py.
