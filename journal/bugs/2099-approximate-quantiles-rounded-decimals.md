# 2099. Approximate quantiles rounded decimals to whole numbers

- **Found** by the tester who tried other systems' public bug reports, a model: `SUMMARIZE` showed a median of 0 for rates
  from 0.20 to 0.29.
- **Cause:** the binding chose the integer function of the decimal's width, with its integer signature, so the argument was
  cast.
- **Fix:** `approximate-quantiles-stay-among-their-values.patch` and `reservoir-quantile-samples-fairly.patch` keep the
  decimal as argument and result, and keep the signature by which a worker finds the function.
- **Also:** `reservoir_quantile` of a decimal with a list of fractions was bound to the function for one fraction.
- **Not chosen:** making them exact. One group's exact quantile cannot spill, so `SUMMARIZE` of a large table would have been
  refused.
- **Test:** "approximate quantiles keep a decimal's places" in `tests/answers/quantiles.sql`, which fails on 0.3.0.
- **Cost:** see 2100 and 2101.
