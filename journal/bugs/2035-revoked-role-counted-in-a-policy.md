# 2035. A revoked role still counted in an open transaction's policy

- **Found by** the tester of grants and policies, a model.
- **Shown:** under `USING (pg_has_role('managers', 'member'))`, a transaction went on reading and deleting every row
  after `REVOKE`, and committed.
- **Cause:** conditions saw the users of the snapshot, and only a rule's text was compared with the newest.
- **Fix:** the snapshot that evaluates a condition notes whether it asked for users or system tables. If rights have
  changed since, the condition is evaluated again with the newest users, and another answer is `40001`. The commit
  carries `rests_on_rights`, and the catalog refuses it after any change of rights. A statement that catches up after a
  conflict starts over instead.
- **Test:** `test_a_revocation_reaches_a_condition_that_asks_about_rights` in
  tests/integration/access/test_policy_meaning.py.
- **Cost:** such a commit conflicts with unrelated grants too, since the catalog cannot evaluate a condition. So does a
  read whose condition uses a table of `sys`.
