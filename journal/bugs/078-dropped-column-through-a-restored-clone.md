# 78. Any reader got a dropped column through a restored clone

- **Found by** the tester of reuse and rights, a model.
- **Shown:** a value of `ssn`, dropped before the grant, in `table_changes` of the reader's own temporary table.
- **Cause:** a clone's files keep dropped columns. `RESTORE` from another table gives one table ID other column IDs, and
  `table_changes` read all files by the IDs at the range's end.
- **Fix:** a definition has an `epoch`, which such a `RESTORE` renews. `ColumnTrail` follows a column by ID within an
  epoch and by name between two. Each file is read by the definition of its own version, as the user sees it
  (src/sql/bind/changed_files.cpp).
- **Test:** `test_a_restored_clone_shows_no_dropped_column` in tests/integration/access/test_past_rights.py, and the model of
  tests/integration/versions/test_random_pasts.py.
- **Cost:** a field in checkpoints. Those of earlier releases get epochs inferred at loading: each `RESTORE` in the
  history starts one, unless an earlier definition has the same columns.
