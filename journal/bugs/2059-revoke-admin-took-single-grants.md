# 2059. `REVOKE ADMIN` took single grants too

- **Found by** the tester of grants and policies, a model.
- **Shown:** a user with `READ, INSERT` lost `INSERT`.
- **Cause:** it removed every action that `ADMIN` includes.
- **Fix:** it takes only that level, and the actions that it names. Writes that were logged earlier replay as they did.
- **Test:** `test_a_revocation_takes_nothing_below_its_level` in tests/integration/access/test_user_identity.py.
