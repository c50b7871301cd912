# A stranger relieved a protected successor

- **Found by** the tester of the fixes to access, a model.
- **Shown:** a rebuild was taken back, so that `sales` had been `old` for a while. When another table passed through `old`, a closed past opened.
- **Cause:** in the record of bug 2972, an administrator's rename to any name that a successor had left moved its place on.
- **Fix:** only the name by which it took the place does, or a swap in one commit. A table that is back under a name forgets those between.
- **Test:** in tests/integration/access/test_spare_names.py.
