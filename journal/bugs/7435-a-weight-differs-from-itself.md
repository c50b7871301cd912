# 7435. A small weight differed from its own copy

- **Found by** the tester of SQL, a model, before any release had it.
- **Shown:** `DELETE ... WHERE weight <> exp(-age / 30.0)` took 6 rows of 7 whose weight had been stored from that very expression. A correlated
  `b.weight > a.weight` held for a row and itself.
- **Cause:** the fix of [7064](7064-small-powers-lose-their-digits.md) compared one side's estimate with the other's rounded decimal. A table's column and an
  outer query's have no estimate.
- **Fix:** estimates decide a comparison only if each side is a constant, or has an estimate and is faint. If both sides take the same step, such as a
  product with the price, and only one could be mended, neither is.
- **What failed on the way:** an outer query's column passes through projections, which gave it a companion made from the rounded decimal. The loss
  is now followed through those.
- **Cost:** a power that rounds to zero equals a column's zero again, as in 0.5.0. That is part of [7320](7320-some-small-numbers-still-lose-digits.md).
- **Test:** "A weight equals its own copy" in tests/dialect/cases/faint_numbers.sql.
