# A transaction conflicts over rows that it has not read, in three cases

- **Found by** the tester of the core, a model.
- **Shown:** `40001` after a load of other rows, for a change joined to over 128 random keys, for keys that share their first 65 bytes, and for a query's join to a small table.
  Release 0.5.0 conflicts there too, and in more cases.
- **Cause:** `ClearReadsByRows` tests rows with the predicates of the commit. Those were coarsened for files' bounds and for the log, and a query's have no joined keys.
- **Open.** No fix was tried. The transaction would have to keep the exact keys beside those that it logs.
- **Test:** `test_other_rows_do_not_conflict_however_the_keys_are_given` in tests/integration/writes/test_conflicts_by_rows.py is expected to fail.
