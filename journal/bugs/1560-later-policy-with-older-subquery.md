# 1560. A later policy ran with an older subquery

- **Found** by the independent check, in a short run on two cores: a tenant's read pinned version 161, its time meant 163, and its
  sums were not those of 161's policy. The record was not kept.
- **Cause:** a recent time can name a version after the statement's pin. The rows and the policy then came from that version, but
  roles and the policy's subqueries from the pin. If one commit changed both, a user saw rows that no version allowed. An open
  transaction could also follow the new rows of a store that its user had lost.
- **Fix:** a bound user reads no version after the pin (`40001`). A query outside a transaction pins again.
- **Not chosen:** the pin's policy on the later rows. A commit that adds rows and hides them would have shown them.
- **Tests:** `test_a_recent_time_mixes_no_versions_of_a_policy_and_its_subquery`, which got shops 0 and 2 in place of 1 and 3, and
  `test_a_transactions_old_rights_open_no_later_rows`.
