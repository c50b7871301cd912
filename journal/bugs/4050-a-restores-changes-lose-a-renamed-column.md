# 4050. A restore's changes lose a renamed column

- **Found by** the tester of the operator's tools, a model.
- **Shown:** after `DROP`, `UNDROP`, a column's rename and a `RESTORE` to before the drop, `table_changes` had every row deleted with NULL in
  that column, and inserted again. 0.3.0 has it too.
- **Cause:** between two tables' numberings, `ColumnTrail` went by names alone.
- **Fix:** it goes by the columns' origins first, as grants and policies do. That also holds for a restore past a replacement.
  `difference` in tests/support/past_model.py had copied the old rule, against the manual's "followed through renames", and changed with it.
- **Test:** `test_the_changes_of_a_restore_follow_a_rename_past_an_undrop` in tests/integration/access/test_rebuilds_and_drops.py.
- **Checked** by the auditor of open bugs, a model, by reading: `difference` still gives one exact answer, and now the one that 0.3.0's manual promises.
- **Changed test:** `test_changes_are_judged_by_the_same_column_in_every_version` expected `42501` where one transaction exchanges two columns'
  names and replaces the table. The policy's column is now followed there, so it expects the rows that two transactions give.
