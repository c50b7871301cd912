# An `UNDROP` under 0.3.0 breaks a policy's view after the upgrade

- **Found by** the tester of the fixes to access, a model.
- **Shown:** `42P01` for bound users, if the view has the dialect `duckdb` and a checkpoint holds the `UNDROP`.
- **Cause:** by reading, the fix of bug 2804: loading an old checkpoint does not tell `Tables::Bind` which table was
  undropped.
- **Fix:** it does now. The checkpoint has the heir of each undropped table.
- **Test:** the history `undropped` in tests/stored_formats/test_stored_policies.py, from a sample that 0.3.0 stored.
