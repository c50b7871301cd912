# A distinct count was too high if another table listed most of its values

- **Found by** the tester of plans, a model.
- **Shown:** 43,000 for 31,000 customers, and groups that came out twice. It took columns without any NULL, and an aggregate
  that DuckDB's own operator runs. It was new in 0.5.0.
- **Cause:** the optimiser had noted that no argument of the aggregate can be NULL. The numbering of values then gave it
  two that can, and DuckDB's tables of distinct values kept no bits for NULLs.
- **Fix:** that note is dropped from every plan as it leaves the optimiser, so no rewrite can forget it. Only the statistics
  of groups and join keys stay. A rewrite that changes those takes them away through one function. If a fragment has
  statistics for another number of groups, they are not sent, and that counts as an unexpected fallback.
- **What failed on the way:** the first test passed without the fix. The optimiser proves nothing of a computed argument, so
  every argument must be a bare column.
- **Cost:** see [the short cuts](../short-cuts.md#what-the-fixes-cost).
- **Test:** `test_unlisted_values_are_counted_once_where_no_column_has_a_null` in
  tests/integration/queries/test_numbered_values.py.
