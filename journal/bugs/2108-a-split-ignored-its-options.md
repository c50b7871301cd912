# 2108. A split by a column's pattern ignored its options

- **Found** by the tester who tried other systems' public bug reports, a model.
- **Cause:** the path for patterns that are no constants compiled them without options.
- **Fix:** `regex-splits-take-their-options.patch`.
- **Test:** "a split takes its options also with a pattern from a column" in `tests/answers/patterns.sql`, which fails on
  0.3.0.
- **Cost:** none.
