# An `UNDROP` that 0.3.0 had collected broke a policy's view

- **Found by** the tester of the fixes to access, a model.
- **Shown:** as bug 2979, once the dropped table had left retention before the upgrade.
- **Cause:** that fix asked the dropped table for its heir.
- **Fix:** the history tells too that a table came from an `UNDROP`. One that is older than the history still needs the upgrade's step.
- **The rest:** it still failed if the dropped table was kept and the undropped one collected, or if one transaction undropped and
  replaced the table, also after the upgrade. A name now passes to whatever succeeds its last holder.
- **No fix exists** where neither the table nor a row of the history tells of the `UNDROP`. The store is then that of a drop and
  a new table, which may be a reader's. Files that are older than their table prove nothing, since a clone has those too.
- **Test:** the samples `collected` and `returned` in tests/stored_formats/test_stored_policies.py, and
  `test_a_policys_view_follows_a_table_that_is_undropped_and_replaced` in tests/integration/access/test_named_objects.py.
