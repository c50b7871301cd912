# 7085. An infinite `numeric` made floats of exact amounts

- **Found by** the tester of leads, a model.
- **Shown:** `UPDATE ... SET amount = least(amount, coalesce(cap, 'Infinity'::numeric))` kept 15 digits of each amount. `NaN`, a parameter with
  such a value, and constants such as `1e100` did the same.
- **Cause:** no decimal holds them, so they were bound as `DOUBLE`, which is the common type of a float and a decimal.
- **Fix:** `unheld_numerics.h` marks them. In a choice, `BETWEEN` or `IN`, the constant takes its neighbours' type and fails if it is computed.
  Comparisons, `least`, `greatest`, sorts and casts to floats are rewritten so that they need not compute it. Elsewhere the mark is followed through
  the plan, and the statement gets `0A000` if a float could change an exact number. See [the design](../numbers-beyond-decimals.md).
- **Cost:** a choice that does give the constant beside a column, such as `coalesce(cap, 'Infinity'::numeric)` in a result, gets `22003` where it gave
  floats. Such a comparison of two columns compares rows of two fields, which no kernel does: 15 to 22 ms against 6 or 7 in 0.5.0, on 500,000 rows.
- **Not changed:** in the dialect `duckdb`, such a literal is DuckDB's float. Parameters are marked in both dialects.
- **Test:** tests/dialect/cases/unheld_numerics.sql, and `test_an_infinite_parameter_leaves_exact_numbers_exact` in tests/dialect/test_open_numbers.py.
