# 4442. The upgrade from 0.3.0 loses writes made while a policy named a dropped role

- **Found by** the tester of the operator's tools, a model.
- **Shown:** 0.3.0 let a role be dropped that a restrictive policy named. A bound user then inserted three rows. After the upgrade they were
  gone, and so was a later `UPDATE` of another table, since the versions had shifted.
- **Cause:** a commit must have obeyed just the rule that binds its writer. Such a rule now carries a refusal, which the logged one lacks.
  So each replay gave `40001`. No release had the bug.
- **Fix:** `RequireObeyed` leaves the refusal out for writes of rules up to 3. It came with rules 4.
- **Test:** `AWriteBesideAPolicyOfADroppedRoleStaysCommitted` in tests/unit/catalog/old_policies_test.cpp. The tester's script passes.
