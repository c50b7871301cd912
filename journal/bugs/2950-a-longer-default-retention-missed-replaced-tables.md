# A longer default retention missed replaced tables

- **Found by** the tester of the fixes to loads and the store, a model.
- **Shown:** versions before a `CREATE OR REPLACE` expired at the old default. No release had it.
- **Cause:** the fix of bug 2766 froze the default at each drop.
- **Fix:** the longer of that one and the present one counts.
- **Test:** in tests/integration/store/test_restarted_replicas.py.
