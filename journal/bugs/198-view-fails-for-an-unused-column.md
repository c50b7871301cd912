# 198. A view failed for a dropped column that it did not need

- **Found by** the tester of the fixes to writes and the past, a model.
- **Shown:** `42703` from a view that joins `WITH s AS (SELECT * FROM staff)` to itself.
- **Cause:** The fix of bug 86 asked which columns the plan needs, and a `WITH` table that is computed once keeps all.
- **Fix:** It asks a copy of the plan in which such tables are inlined.
- **Test:** `test_a_dropped_column_fails_only_the_views_that_need_it` in tests/integration/queries/test_view_meaning.py.
