# 2032. A single statement whose Sync came late did not catch up

- **Found by** a reader of the journal, a model. It is the rest of bug 46.
- **Shown:** an `UPDATE` got `40001` at its first try, since another client had added a row before its Sync.
- **Cause:** its count had been written out, though the client had not asked for it, so a try with another count was
  refused.
- **Fix:** the tag of a write outside `BEGIN` is held until the next message. If that is the Sync, the commit may amend
  it.
- **Left:** after a Flush the client has the count, so another one still gets `40001`.
- **Test:** `test_a_count_that_was_not_asked_for_before_the_sync_is_that_of_the_commit` in
  tests/integration/sessions/test_one_snapshot.py.
