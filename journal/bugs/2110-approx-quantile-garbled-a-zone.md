# 2110. approx_quantile garbled a time with a zone

- **Found** by the tester who tried other systems' public bug reports, a model: `12:00:00+00` came back as
  `11:59:59-00:00:01`.
- **Cause:** a sort key of 64 bits went through a double, which rounded away the offset in its low bits.
- **Fix:** `approximate-quantiles-stay-among-their-values.patch` digests the instant alone, and gives it in UTC, or with the
  least offset that makes it a time of day.
- **Test:** "an approximate quantile lies between the least and the greatest value" in `tests/answers/quantiles.sql`, which
  fails on 0.3.0.
- **Cost:** none.
