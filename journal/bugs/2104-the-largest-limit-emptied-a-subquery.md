# 2104. The largest LIMIT with an offset emptied a correlated subquery

- **Found** by the tester who tried other systems' public bug reports, a model.
- **Cause:** the sum of limit and offset wrapped around.
- **Fix:** `correlated-limit-and-offset-saturate.patch` stops it at the greatest integer.
- **Test:** "the largest limit is none, also beside an offset" in `tests/answers/subqueries.sql`, which fails on 0.3.0.
- **Cost:** none expected: it only changes planning. Not timed.
