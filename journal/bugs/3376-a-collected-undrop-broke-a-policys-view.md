# An `UNDROP` that 0.3.0 had collected broke a policy's view

- **Found by** the tester of the fixes to access, a model.
- **Shown:** as bug 2979, once the dropped table had left retention before the upgrade.
- **Cause:** that fix asked the dropped table for its heir.
- **Fix:** the history tells too that a table came from an `UNDROP`. One that is older than the history still needs the upgrade's step.
- **Test:** the sample `collected` in tests/stored_formats/test_stored_policies.py.
