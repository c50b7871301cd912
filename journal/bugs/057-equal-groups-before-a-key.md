# 57. Equal group columns before a clustered key lost groups

- **Found by** the tester of answers, a model.
- **Shown:** 299,986 groups of 300,000, or `XX000`.
- **Cause:** the key's position was noted before equal groups were merged.
- **Fix:** the position is translated where the partial aggregate gets it, after all rewrites.
- **Test:** `test_equal_groups_before_a_clustered_key` in tests/integration/queries/test_plan_properties.py.
