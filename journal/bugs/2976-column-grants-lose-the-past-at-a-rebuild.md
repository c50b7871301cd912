# Grants on columns lose the past at a rebuild by renames

- **Found by** the tester of the fixes to access, a model.
- **Shown:** `42501`, though the user has the same grant on the new table.
- **Cause:** the fix of bug 2720. `Visibility::GrantsRest` ignores grants on the successor's columns.
- **Fix:** none was tried yet. See bug 2972.
- **Test:** expected to fail in tests/integration/access/test_rebuilds_and_drops.py.
