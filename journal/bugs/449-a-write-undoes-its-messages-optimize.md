# 449. A write undoes an `OPTIMIZE` that follows a query in its message

- **Found by** the tester of the repeats' fixes, a model. It came from the fix of bug 434.
- **Shown:** `SELECT ...; OPTIMIZE t; DELETE ...` left 11 files, not 1. With a query last, `varve.version` was below the
  version of the merge. Rows were right.
- **Cause:** the message keeps its first query's snapshot, and a user's write wins over a compaction.
- **Open:** bug 434 was worse, as its message read two versions, so its fix stays. Refusing such an `OPTIMIZE` would
  break scripts that work.
- **Test:** `test_a_write_after_a_query_and_an_optimize_in_one_message_keeps_the_merge` in
  tests/integration/sessions/test_one_snapshot.py, which is expected to fail.
