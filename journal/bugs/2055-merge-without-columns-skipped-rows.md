# 2055. A bound user's `MERGE` that read no column skipped rows

- **Found by** the tester of grants and policies, a model.
- **Shown:** it changed only the rows that she may select. An `UPDATE` on `_loaded_version` reached one that she may
  not.
- **Cause:** only `UPDATE` and `DELETE` asked whether a column is read, and took every hidden column for none.
- **Fix:** one test for all three, in which `_loaded_version` counts.
- **Test:** `test_policies_for_select_count_only_if_a_column_is_read` in
  tests/integration/access/test_policy_meaning.py.
