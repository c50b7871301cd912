# A new export passes for the growth of a folder

- **Found by** the tester of the fixes to loads and the store, a model.
- **Shown:** a table is rebuilt from a folder that its predecessor had loaded, and into which it had since exported.
  `ONLY_NEW` then doubles the exported rows.
- **Cause:** `RepeatLoadsOf` allows unknown objects under any known pattern.
- **Fix:** none was tried yet. A load of one of Varve's own exports could count as other rows.
- **Test:** expected to fail in tests/integration/loads/test_rebuilds_and_nested_values.py.
