# 7439. An ISO or fiscal year is taken for a key of `ROLLUP` (open)

- **Found by** the tester of SQL, a model, before any release had it.
- **Shown:** `extract(isoyear FROM day)` or `extract(year FROM day - interval '1 month')` beside `ROLLUP (extract(year FROM day), day)` gets `0A000`. So does
  `split_part(c, '/', 3)` beside the keys `split_part(c, '/', 2)` and `c`.
- **Cause:** the fix of [7065](7065-a-rollup-key-in-a-second-spelling.md) needs a sample on which the two differ. `DifferOnASample` in windows.patch has no date
  at the edge of a year, and no text with separators.
- **Not tried:** further samples, such as 2021-01-01 and 2024-12-31. The refusal stays, since 0.5.0 gave wrong totals.
- **Test:** the statements marked with this bug in tests/dialect/cases/group_keys.sql are expected to fail.
