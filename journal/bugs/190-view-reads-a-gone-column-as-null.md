# 190. A view that computed with a dropped column gave NULL

- **Found by** the tester of the fixes to writes and the past, a model.
- **Shown:** `sum(amount * 2)` gave NULL after `amount` was renamed.
- **Cause:** The fix of bug 86 put a call of `error` without a type in the column's place, and DuckDB folds a function
  of that to NULL. The test had only bare columns and comparisons.
- **Fix:** A view records its sources' types too, and the call is cast.
- **Test:** `test_a_dropped_column_fails_only_the_views_that_need_it` in tests/integration/queries/test_view_meaning.py.
