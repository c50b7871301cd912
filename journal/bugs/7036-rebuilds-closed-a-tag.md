# 7036. Rebuilds with equal policies closed a tag

- **Found by** the tester of plain use, a model, and the tester of the operator's tools, a model.
- **Shown:** once nine of a protected dbt model's tables had expired, its tag got `42501`.
- **Cause:** a family remembers eight expired tables, and closed the past before any older one with policies.
- **Fix:** beyond those eight, an expired table is forgotten without a mark if a later one has equal policies. That one
  then binds even its own `ADMIN`, who could otherwise make an equal table to get rid of another's policy.
- **Not covered:** a family that 0.5.0 has closed stays closed.
- **Tests changed:** two tests of the limit in tests/unit/catalog/families_test.cpp now give each table another policy,
  and expect what they did.
- **Test:** `test_rebuilds_with_equal_policies_leave_a_tag_open_and_another_policy_closes_it` in
  tests/integration/access/test_rights_on_tags.py, and `ExpiredTablesWithEqualPoliciesCloseNothing`.
