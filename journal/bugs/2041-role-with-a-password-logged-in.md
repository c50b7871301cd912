# 2041. A role with a password logged in

- **Found by** the tester of grants and policies, a model.
- **Shown:** `CREATE ROLE r PASSWORD 'p'` could log in, and a user undid her `NOLOGIN` by changing her password.
- **Cause:** the right to log in was the same thing as having a password.
- **Fix:** a user has `can_log_in`, which only administrators change. For a user of an earlier release it is settled
  from the password at the first change.
- **Test:** the first two in tests/integration/access/test_user_identity.py.
- **Cost:** a password no longer undoes `NOLOGIN`; `LOGIN` does.
