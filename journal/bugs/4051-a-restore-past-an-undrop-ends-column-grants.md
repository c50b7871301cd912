# 4051. A restore past an UNDROP ends grants on columns

- **Found by** the tester of the operator's tools, a model.
- **Shown:** after `DROP`, `UNDROP` and a `RESTORE` to before the drop, a reader of two columns got `42501`. The table had also lost its later
  order, index, summary and comment. 0.3.0 has it too.
- **Cause:** `UNDROP` gives a new ID, so `RestoreTable` took the source for another table.
- **Fix:** a source from which `UNDROP`s alone have made the table, with the same column IDs throughout, counts as its own. The record was
  there already: an heir came by `UNDROP` if it was created in that version. Writes that were logged before keep their outcome.
- **As before:** a grant does not come back with a dropped column. Two drafts let some, but `REVOKE` cannot
  always reach that column by its name, so it would have outlasted one (4570). The source also counts as another table if one between two `UNDROP`s has
  expired, or if the two share no column.
- **Models:** past_model.py and policy_model.py expected the bug, and now keep such grants.
- **Tests:** `test_a_restore_past_an_undrop_keeps_grants_on_columns` and the next in tests/integration/access/test_rebuilds_and_drops.py.
