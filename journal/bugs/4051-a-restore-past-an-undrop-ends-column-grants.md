# 4051. A restore past an UNDROP ends grants on columns

- **Found by** the tester of the operator's tools, a model.
- **Shown:** after `DROP`, `UNDROP` and a `RESTORE` to before the drop, a reader of two columns got `42501`. The table had also lost its later
  order, index, summary and comment. 0.3.0 has it too.
- **Cause,** by reading: `UNDROP` gives a new ID, so `RestoreTable` takes the source for another table.
- **Fix:** none was tried, for lack of time. It changes what a commit does, so it needs a lasting record of which heirs came by `UNDROP` alone.
- **Test:** `test_a_restore_past_an_undrop_keeps_grants_on_columns` in tests/integration/access/test_rebuilds_and_drops.py, expected to fail.
