# Grants on columns lose the past at a rebuild by renames

- **Found by** the tester of the fixes to access, a model.
- **Shown:** `42501`, though the user has the same grant on the new table.
- **Cause:** the fix of bug 2720. `Visibility::GrantsRest` ignores grants on the successor's columns.
- **Fix:** the record of bug 2972 links the columns at the swap. A grant on a column counts while the user may read the one that
  continues it, whatever that is called by now.
- **Test:** in tests/integration/access/test_rebuilds_and_drops.py.
