# 58. After a `ROLLUP`, the NULL group came once for each partition

- **Found by** the tester of answers, a model.
- **Shown:** a later `GROUP BY` on the rolled-up twin of a key gave many NULL groups.
- **Cause:** the partitioning was carried over to groups that some sets replace by NULL.
- **Fix:** every aggregate goes through `AfterGrouping`, which keeps only the groups of every set. Beside it,
  `PlaceCommonTable` now keeps alive an operator that the placer's path still names; no query was seen to fail by that.
- **Test:** `test_the_null_group_of_a_rollup_is_merged` in tests/integration/queries/test_plan_properties.py.
