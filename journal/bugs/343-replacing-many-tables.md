# 343. Replacing many tables among many users stalled every node

- **Found by** the developer of the store from a lead of bug 297, and as bug 345 by the tester of the operator's tools, both
  models.
- **Shown:** one commit that replaced 2,000 tables among 30,000 users, or 500 with 400 readers each, got `40003`, and a
  bystander `57P03`.
- **Cause:** each table took passes over all users and all their grants, and each grant copied its user's others, while the
  log was being applied.
- **Fix:** a commit lists the grantees of all tables once, and revokes in one pass. A user's record is copied only at its
  first change, which also mends many grants to one user. Those commits then took 0.3 s and about 1 s, in single runs.
- **Not changed:** staging such a transaction takes its own session 15 to 20 s, and holds up nobody else.
- **Test:** `ReplacingManyTablesGoesThroughTheUsersOnce` in tests/unit/catalog/lineage_test.cpp, and
  `ManyGrantsToOneUserTakeOnePass` in users_test.cpp beside it.
