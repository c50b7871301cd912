# 2115. A sum beside a large UBIGINT was an internal error

- **Found** by the tester who tried other systems' public bug reports, a model.
- **Cause:** the constant was widened to 128 bits by way of a signed 64.
- **Fix:** `ubigint-widens-to-hugeint.patch`, for every caller.
- **Test:** "a sum is compared with the largest unsigned integers" in `tests/answers/numeric_limits.sql`, which fails on
  0.3.0.
- **Cost:** none.
