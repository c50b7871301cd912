# `UNDROP` failed in a restored database

- **Found by** the tester of the fixes to access, a model.
- **Shown:** `72000` for a table whose last change preceded the backup. No release had it.
- **Cause:** `UNDROP` names that change, and the fix of bug 2802 refused every earlier version.
- **Fix:** a look-up by ID asks only whether the version is kept.
- **Test:** in tests/integration/access/test_rebuilds_and_drops.py.
