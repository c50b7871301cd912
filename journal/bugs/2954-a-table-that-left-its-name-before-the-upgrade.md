# A table that left its name before the upgrade is unknown to `ONLY_NEW`

- **Found by** the tester of the fixes to loads and the store, a model.
- **Shown:** its successor loads the same objects again.
- **Cause:** nothing seeds `EarlierTables` from what earlier releases logged.
- **Fix:** none was tried yet. The first lease of this release could.
- **Test:** expected to fail in tests/integration/loads/test_rebuilds_and_nested_values.py.
