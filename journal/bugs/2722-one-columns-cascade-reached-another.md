# 2722. One column's CASCADE dropped another's policy

- **Found** by the tester of access, a model.
- **Shown:** `DROP a CASCADE, DROP b` dropped a restrictive policy on `b`, and the views of `b`.
- **Cause:** the statement had one flag for all its changes.
- **Fix:** each dropped column goes by its own change, in steps where those differ.
- **Test:** tests/integration/access/test_dependents.py.
