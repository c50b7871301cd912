# An export that was loaded back passes for a repeat

- **Found by** the tester of the fixes to loads and the store, a model.
- **Shown:** a table had loaded its own export, and is rebuilt from it. `ONLY_NEW` then doubles all rows.
- **Cause:** the earlier record has the export among its objects.
- **Fix:** none was tried yet. See bug 2952.
- **Test:** expected to fail in tests/integration/loads/test_rebuilds_and_nested_values.py.
