# 2046. `RESTORE` broke a policy, or gave it another column

- **Found by** the tester of grants and policies, a model.
- **Shown:** after a table that a subquery reads was restored, a view got its column back and the policy did not.
- **Cause:** `RestoreTies` looked up only views' past ties.
- **Fix:** it finds a policy's past ties too. A younger tie follows the columns that the restore continues, by their
  origins.
- **Test:** `test_a_policy_keeps_its_columns_in_the_present_and_the_past` in
  tests/integration/access/test_policy_lineage.py.
