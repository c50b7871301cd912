# 4540. A rebuild that drops its policy first closes the past

- **Found by** a tester of the last fixes, a model. The fix of [4101](4101-a-drop-discards-its-transactions-policies.md) caused it, and 0.3.0 does not have it.
- **Shown:** one transaction dropped a policy and its table, and made both again. A bound reader then got `42501` for the past.
- **Cause:** the dropped table was left without policies, which differ from its successor's.
- **Fix:** a policy is not withdrawn if the protected table that takes the name in that commit has one of its name. The outcome is that of the
  same transaction without `DROP POLICY`, so the past closes if the two conditions differ.
- **As before:** a `DROP POLICY` that commits before the rebuild, or on a backup whose name stays free, is a withdrawal, and closes that past.
- **Test:** `test_a_policy_that_a_rebuild_drops_and_gives_again_leaves_the_past_open` in tests/integration/access/test_rebuilds_and_drops.py.
