# 7126. A `REVOKE` missed a grant that committed after its snapshot

- **Found by** the tester of the record of requests, a model.
- **Shown:** `REVOKE ALL` on a schema, on all its tables or on a folder committed, and left a grant that had committed
  before it was sent.
- **Cause:** the statement is expanded at its transaction's snapshot, and the commit did not check what that had read.
- **Fix:** such a write rests on the rights, as one under a policy that asks about roles does. From rules 8 on, a table
  that is made with grants or moved to another schema counts as a change of rights. A revocation that found nothing to
  take logs nothing, so its coordinator makes the same check.
- **Cost:** inside a transaction it gets `40001` after any change of rights, also in another schema. So does the commit
  of a write whose policy asks about roles, now also after an ordinary user has made a table. A digest of just the
  grants that were read would be narrower, and needs a new field in the log.
- **Test:** `test_it_does_not_commit_past_a_grant_that_it_could_not_see` in
  tests/integration/access/test_revocations.py.
