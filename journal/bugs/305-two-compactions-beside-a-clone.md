# 305. Two compactions in a row failed a change to the clone of a changed table

- **Found by** the tester of repeats, a model. It is the rest of bug 260.
- **Shown:** `40001` for a table that nobody else can see, if the second compaction took the first one's outputs.
- **Cause:** compactions were found by the version that had added a live file. Undoing the second adopts its inputs at
  the newest version, so they were no longer known as the first one's outputs.
- **Fix:** the compactions are listed first, and undone from the newest on, each if all its outputs are live. One that
  cannot be undone no longer spoils the others. Logged writes have rules 3 from here on.
- **Checked** with 80 random transactions that change and clone beside one to four compactions: 16 failed before, and none
  after, with the rows of a model.
- **Test:** `test_two_compactions_fail_no_change_to_the_clone_of_a_changed_table` in
  tests/integration/writes/test_concurrent_changes.py, and the one about rules in tests/unit/catalog/rewrite_test.cpp.
