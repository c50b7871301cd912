# 2407. Seven kinds of call ended a node

- **Found** by a developer, a model, going through [DuckDB's later fixes](../later-duckdb.md). Any user could send them.
- **Cause:** `TRY` of a `CASE` or `COALESCE` ran a failing batch again row by row, in a vector of one row, while those write
  at the row's own position. `repeat` of a list let its length wrap around. `equi_width_bins` of integers looped on a step of
  0. `printf('%c')` and `\C` in a pattern made text that is not UTF-8, and `strip_accents` then followed a null pointer.
  `remap_struct` and `json_deserialize_sql` trust their arguments to be what DuckDB itself made.
- **Fix:** `try-of-one-row-has-a-whole-vector.patch`, `repeated-lists-are-bounded.patch`,
  `bins-of-integers-make-progress.patch` and `text-stays-utf8.patch`. The last two functions are no longer allowed, since
  each way to spoil their input would need a check of its own.
- **Test:** the last four cases of `tests/answers/guards.sql`.
- **Cost:** those two functions and `\C` are refused, and `printf` checks its result. Not timed.
