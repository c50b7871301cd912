# 260. A compaction failed a change to the clone of a changed table

- **Found by** the tester who recorded clients' requests, a model.
- **Shown:** `40001` for a table that nobody else could see.
- **Cause:** such a clone has no version, so the commit gave it the source's compacted files. The rewrite then missed its
  inputs, and a new table has no compaction to undo.
- **Fix:** the clone gets the source's files with the compactions since the writer's snapshot undone. Logged writes have
  rules 2 from here on.
- **Test:** `test_compaction_fails_no_change_to_the_clone_of_a_changed_table` in
  tests/integration/writes/test_concurrent_changes.py.
