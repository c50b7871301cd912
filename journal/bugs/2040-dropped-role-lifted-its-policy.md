# 2040. Dropping a role lifted its restrictive policy

- **Found by** the tester of grants and policies, a model.
- **Shown:** `DROP ROLE r; CREATE ROLE r; GRANT r TO ann` opened what a restrictive policy for `r` hid.
- **Cause:** the drop did not look at policies, which keep roles' IDs.
- **Fix:** it gets `2BP01` while a live table's policy names the role. A restrictive policy that names a dropped role
  anyway, from a dropped table or from 0.3.0, closes its table to bound users with `42501`.
- **Test:** `test_a_role_that_a_policy_names_cannot_be_dropped` and the next in
  tests/integration/access/test_policy_meaning.py.
- **Not taken:** refusing the drop for dropped tables too. Nobody could then drop the role for a week.
