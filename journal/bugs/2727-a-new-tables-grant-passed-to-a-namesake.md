# 2727. A grant on a new table passed to a dropped user's namesake

- **Found** by the tester of access, a model.
- **Shown:** after `CREATE OR REPLACE TABLE; DROP USER bob; CREATE USER bob` in one transaction, the new user had the
  old one's grant.
- **Cause:** until the commit, a new table's grants lie beside it, by the users' names.
- **Fix:** `DROP USER` takes those away too.
- **Test:** `test_a_grant_on_a_new_table_does_not_pass_to_a_namesake` in tests/integration/access/test_user_identity.py.
