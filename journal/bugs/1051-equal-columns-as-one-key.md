# 1051. Two equal columns were one key of a `ROLLUP`

- **Found by** a model. No release had it.
- **Shown:** `SELECT a g, a h FROM t GROUP BY ROLLUP (1, 2)` gave `(a, a)` for the subtotal. PostgreSQL and c63fb75 give
  `(a, NULL)`.
- **Cause:** the fix of 467 merged all equal keys, and its test expected that.
- **Fix:** as in PostgreSQL, a position or alias means its own column, and an expression the first that is spelled alike.
  Keys of different columns stay apart (written-with-two-equal-group-columns.patch). Any other `a` reads the first such
  column in `postgres`, and the last such key in `duckdb`, as it did in c63fb75.
- **Test:** tests/dialect/cases/group_keys.sql and tests/answers/group_keys.sql.
