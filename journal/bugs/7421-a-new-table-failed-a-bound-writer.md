# 7421. Anyone's new table failed a writer whose policy asks about roles

- **Found by** the tester of the fixes of rights, a model.
- **Shown:** her commit got `40001` after another user's `CREATE OR REPLACE TABLE` in another schema. No release has it.
- **Cause:** it is that of [7420](7420-new-tables-held-up-a-revocation.md), since policies check the same mark.
- **Fix:** making or moving a table no longer counts as a change of rights.
- **Test:** `test_another_users_rebuild_does_not_fail_a_writer_whose_policy_asks_about_roles` in
  tests/integration/access/test_revocations.py.
