# 2100. reservoir_quantile saw only the first rows

- **Found** by the tester who tried other systems' public bug reports, a model: the median of 0 to 999,999 was 4095.
- **Cause:** a full reservoir never counted the rows that it passed over, so it never changed. A merge also fed one sample
  into another without its weight.
- **Fix:** `reservoir-quantile-samples-fairly.patch` has each row draw a lot, and keeps the rows with the least lots. That
  one rule is fair for merges too, and NaN is now ordered as everywhere else.
- **Test:** "a reservoir is a fair sample of all rows, and of all parts" in `tests/answers/quantiles.sql`, which fails on
  0.3.0.
- **Cost:** a random number for each row, and 8 more bytes for each kept one, though a small group no longer takes a whole
  reservoir. Over more rows than the sample holds, the answer varies from run to run. Not timed.
