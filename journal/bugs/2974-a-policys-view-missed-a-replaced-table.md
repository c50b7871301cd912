# A policy's view missed a table that its transaction had replaced

- **Found by** the tester of the fixes to access, a model.
- **Shown:** `42P01` until the commit. No release had it.
- **Cause:** the staged table has no ID, so the check of bug 2804 found no fate for it.
- **Fix:** it judges the committed holder of the name.
- **Test:** in tests/integration/access/test_rebuilds_and_drops.py.
