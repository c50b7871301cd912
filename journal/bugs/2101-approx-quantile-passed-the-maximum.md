# 2101. approx_quantile of negative values passed their maximum

- **Found** by the tester who tried other systems' public bug reports, a model: the 0.9 quantile of -100, -200 and -300 was
  0.
- **Cause:** the digest began its maximum at the least positive double.
- **Fix:** `approximate-quantiles-stay-among-their-values.patch` begins it at the lowest. The state also keeps the least and
  greatest value in their own type, and no result lies outside them. That ends the kind: the doubles' rounding also gave 2^53
  for 2^53 + 1, and a 19th digit to a decimal of 18.
- **Test:** "an approximate quantile lies between the least and the greatest value" in `tests/answers/quantiles.sql`, which
  fails on 0.3.0.
- **Cost:** two comparisons for each row. Not timed.
