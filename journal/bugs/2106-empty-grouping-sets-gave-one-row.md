# 2106. Empty grouping sets without an aggregate gave one row

- **Found** by the tester who tried other systems' public bug reports, a model.
- **Cause:** a short cut planned one constant row for any number of sets.
- **Fix:** `table-repeats-empty-grouping-sets.patch` takes the short cut only for one set.
- **Test:** "each empty grouping set gives a row without an aggregate too" in `tests/answers/group_keys.sql`, which fails on
  0.3.0.
- **Cost:** such a query now reads its table.
