# 4022. A remainder of a `smallint` stayed one

- **Found by** the tester of clients, a model.
- **Shown:** `hhmm % 100 * rate` and `regr_count(x, y) - 3` got `22003`, and `to_hex(hhmm & 255)` was in upper case.
- **Cause:** DuckDB narrows a constant to the `smallint` beside it. The rule against that missed `%`, `mod`, `&`, `|` and the default of
  `lag` and `lead`. DuckDB's `regr_count` is unsigned.
- **Fix:** those take the same rule, and `regr_count` is a `bigint`.
- **Cost:** an earlier view with such a column gives the new type.
- **Test:** the last statements of tests/dialect/cases/small_numbers.sql.
