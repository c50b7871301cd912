# 2409. Three rare internal errors of DuckDB

- **Found** by a developer, a model, going through [DuckDB's later fixes](../later-duckdb.md).
- **Shown:** `XX000` for an aggregate of an outer column in a subquery that is itself correlated with a constant, for JSON
  that is ordered under a collation, and for a window over a lambda's parameter.
- **Cause:** the rewrite that makes a missing count 0 also replaced a subquery's correlated column, which must stay a column.
  `COLLATE` changed a column's type without a cast. A window is computed outside the lambda that it is written in.
- **Fix:** the count is rewritten inside the subquery (`subquery-correlated-with-a-count.patch`), and JSON is cast to text
  (`zz-values-keep-their-own-collation.patch`). A window over a parameter has no meaning, and gets `42000`
  (`zz-windows-read-no-lambda-parameter.patch`).
- **Test:** `tests/answers/rare_faults.sql`.
