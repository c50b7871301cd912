# 1041. A key of `ROLLUP` that was spelled in two ways was NULL in its subtotals

- **Found by** a reader of the kept plans, a model. Never released.
- **Shown:** `SELECT k>5 AS a, k, count(*) FROM t GROUP BY ROLLUP (k > 5, k)` gave NULL for `a` wherever `k` was rolled up.
- **Cause:** open conditions are told apart by their text. The binder did not see that the column was the first key, and
  computed it from the second.
- **Fix:** no condition stays open in a query whose grouping sets have a condition in a key. Ignoring spaces and case
  would not have been enough, since `5`, `05` and `(5)` are one constant too.
- **Test:** `test_a_key_of_grouping_sets_is_found_in_any_spelling` in tests/integration/reuse/test_kept_plans.py.
