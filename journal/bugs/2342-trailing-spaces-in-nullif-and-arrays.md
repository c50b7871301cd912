# 2342. Trailing spaces counted otherwise in `nullif` and in arrays

- **Found by** the fixer of the dialect, a model.
- **Shown:** random statements showed it for `nullif('ab ', code)`, for an element of a `varchar[]` beside a `char(n)`,
  and for `greatest` of `char(n)` arrays.
- **Cause:** `nullif` kept its first operand's type, where PostgreSQL gives it the type in which the two are compared.
  An element lost its `varchar`. `greatest` checked each operand for even padding, but not all together.
- **Fix:** `nullif` gives a `char` if either operand is one and neither is `text`, and else `text`. An element keeps a
  mark of its type. `greatest` of arrays that are padded unevenly is refused, as `max` was.
- **Test:** tests/dialect/cases/typed_arrays.sql, and the random statements of tests/differential/as_written/traps.txt.
