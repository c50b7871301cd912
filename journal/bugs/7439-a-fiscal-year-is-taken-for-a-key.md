# 7439. An ISO or fiscal year was taken for a key of `ROLLUP`

- **Found by** the tester of SQL, a model, before any release had it.
- **Shown:** `extract(isoyear FROM day)` or `extract(year FROM day - interval '1 month')` beside `ROLLUP (extract(year FROM day), day)` got `0A000`. So did
  `split_part(c, '/', 3)` beside the keys `split_part(c, '/', 2)` and `c`.
- **Cause:** the fix of [7065](7065-a-rollup-key-in-a-second-spelling.md) needs a sample on which the two differ. `DifferOnASample` in windows.patch had no date
  at the edge of a year, and no text with separators.
- **Fix:** it has such samples now. Two expressions that agree on all of them are still refused, since 0.5.0 gave wrong totals.
- **Cost:** up to 14 more evaluations for a doubtful pair.
- **Test:** the statements with `isoyear` and `interval '1 month'` in tests/dialect/cases/group_keys.sql.
