# 7126. A `REVOKE` missed a grant that committed after its snapshot

- **Found by** the tester of the record of requests, a model.
- **Shown:** `REVOKE ALL` on a schema, on all its tables or on a folder committed, and left a grant that had committed
  before it was sent.
- **Cause:** the statement is expanded at its transaction's snapshot, and the commit did not check what that had read.
- **Fix:** from rules 8 on, the operation names the schema or folder, and the catalog finds the grants when it applies the
  commit. One that names columns of all tables is still expanded at the snapshot, and gets `40001` after any change of rights.
- **What failed:** the first fix refused the commit after any change of rights, and counted a new table as one
  ([7420](7420-new-tables-held-up-a-revocation.md), [7421](7421-a-new-table-failed-a-bound-writer.md)).
- **Cost:** such a revocation makes a version even if it finds nothing to take.
- **Not covered:** the refusal of `REVOKE ALL ON SCHEMA` for a table that a role keeps open is judged at the snapshot. A
  concurrent grant to that role has the effect of one that came after the revocation.
- **Test:** `test_it_takes_a_grant_that_commits_after_its_snapshot` in tests/integration/access/test_revocations.py.
