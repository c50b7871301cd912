# 297. Dropping many users at once stalled every node

- **Found by** the tester of the operator's tools, a model. It is the rest of bug 226.
- **Shown:** 10,000 `DROP ROLE`s among 30,000 in one transaction got `40003`, and readers were refused meanwhile.
- **Cause:** each drop searched all users for the role's members, while the log was being applied.
- **Fix:** a commit's first drop lists the members of all roles, and later ones use that list.
- **Considered:** a lasting index of members and grants, which every slot's copy of the users would pay for.
- **Not changed:** each table that a commit replaces still takes a few passes over the users. The tester measured 1 s
  for 50 tables among 10,000 users. That became bug 343.
- **Test:** `Users.DroppingManyTakesFewPasses` in tests/unit/catalog/users_test.cpp.
