# 2109. quantile ignored a descending order

- **Found** by the tester who tried other systems' public bug reports, a model.
- **Cause:** the binder knew the function only by its name `quantile_disc`.
- **Fix:** `quantiles-ordered-under-each-name.patch`. The other ordered-set aggregates have no second name.
- **Test:** "a descending order counts under each name of a quantile" in `tests/answers/quantiles.sql`, which fails on 0.3.0.
- **Cost:** none expected: it only changes planning. Not timed.
