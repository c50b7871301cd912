# Columns were dropped out of their written order

- **Found by** the tester of the fixes to access, a model.
- **Shown:** `DROP b CASCADE, DROP a` got `2BP01` for a policy on both. No release had it.
- **Cause:** the fix of bug 2722 kept the drops in a map by ID.
- **Fix:** it keeps them in a list.
- **Test:** in tests/integration/access/test_rebuilds_and_drops.py.
