# A clone of the past still undid a change of policy

- **Found by** the tester of the fixes to access, a model.
- **Shown:** as bug 3254, with `CLONE ... AT`.
- **Cause:** a merge had put that fix's line after a `continue`, which passes over the tables whose rows were not read.
- **Fix:** it comes first.
- **Test:** in tests/integration/access/test_races_of_definitions.py.
