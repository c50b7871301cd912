# 2562. Arrays of `char(n)` were newly refused

- **Found by** the tester of the fixes to the dialect, a model.
- **Shown:** `CREATE TABLE AS` with `array_agg(code)` got `0A000`, as did sorting or grouping by `ARRAY[flag, code]`.
- **Cause:** the fix of [2061](2061-char-in-an-array-or-row-equals-nothing.md) refused what it did not follow.
- **Fix:** keys are trimmed, and a group shows one of its rows' paddings. An array's column records that it holds `char`,
  and stores the padding, as a computed array holds it. It has a length only where PostgreSQL's has one, so not after
  `array_agg`.
- **Wrong guess:** the first fix stored the elements trimmed, as `text[]`, so they showed no padding.
- **Cost:** such a column cannot change its length in place, since its files hold the padding. Without a length, `UNION`
  and `EXCEPT` refuse it. `min` and `max` did too, which broke `SUMMARIZE`, and now compare trimmed copies.
- **Test:** tests/dialect/cases/nested_chars.sql and typed_arrays.sql.
