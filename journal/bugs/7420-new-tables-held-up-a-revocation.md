# 7420. A user who kept making tables held up an administrator's `REVOKE`

- **Found by** the tester of the fixes of rights, a model.
- **Shown:** `REVOKE ALL ON SCHEMA` got `40001` in 20 of 20 tries, also outside a transaction. No release has it.
- **Cause:** the first fix of 7126 counted each new table with grants as a change of everybody's rights, and refused the
  revocation after any such change.
- **Fix:** the catalog expands the revocation when it applies the commit, so there is nothing to conflict with. A narrower
  check would still have let a user hold it up from within that schema.
- **Tests changed:** the test of 7126 required `40001`. It now requires the commit, and that the later grant is gone.
- **Test:** `test_its_grantee_cannot_hold_it_up` in tests/integration/access/test_revocations.py.
