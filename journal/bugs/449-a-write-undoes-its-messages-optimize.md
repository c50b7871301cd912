# 449. A write undoes an `OPTIMIZE` that follows a query in its message

- **Found by** the tester of the repeats' fixes, a model. It came from the fix of bug 434.
- **Shown:** `SELECT ...; OPTIMIZE t; DELETE ...` left 11 files, not 1. With a query last, `varve.version` was below the
  version of the merge. Rows were right.
- **Cause:** the message keeps its first query's snapshot, and a user's write wins over a compaction.
- **Fix:** the message keeps its one snapshot (bug 434), and its commit merges such a table again. If that merge fails,
  the client gets a notice, since an error would say that nothing was committed.
- **Rejected:** refusing the `OPTIMIZE`, which breaks scripts that work. Moving the snapshot past the merge is right only
  if nobody else has committed meanwhile. Putting the merge off until the commit would hide its errors.
- **Kept:** a query that comes last reports the version that it read, which is below the merge's.
- **Test:** `test_a_write_after_a_query_and_an_optimize_in_one_message_keeps_the_merge` in
  tests/integration/sessions/test_one_snapshot.py.
