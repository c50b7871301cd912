# An undropped table did not get its place back

- **Found by** the tester of the fixes to access, a model.
- **Shown:** after `RENAME TO bad` and `UNDROP`, a new policy did not reach the past before an earlier rebuild.
- **Cause:** the record of bug 2972 took the undropped table for a new one, so `bad` stayed the successor.
- **Fix:** `UNDROP` takes a name as a rename does.
- **Test:** in tests/integration/access/test_spare_names.py.
