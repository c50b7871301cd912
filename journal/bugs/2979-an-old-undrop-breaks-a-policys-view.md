# An `UNDROP` under 0.3.0 breaks a policy's view after the upgrade

- **Found by** the tester of the fixes to access, a model.
- **Shown:** `42P01` for bound users, if the view has the dialect `duckdb` and a checkpoint holds the `UNDROP`.
- **Cause:** by reading, the fix of bug 2804: loading an old checkpoint does not tell `Tables::Bind` which table was
  undropped.
- **Fix:** none was tried yet. `PredecessorsIn` may know it.
- **Test:** expected to fail in tests/integration/access/test_rebuilds_and_drops.py.
