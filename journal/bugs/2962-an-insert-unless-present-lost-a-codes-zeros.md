# An insert unless present lost a code's zeros

- **Found by** the tester of the fixes to repeats and parameters, a model.
- **Shown:** `INSERT INTO t (code) SELECT $1 WHERE NOT EXISTS (... n = $1)` stored `7` for `07`. No release had it.
- **Cause:** after the fix of bug 2741, a stored use kept its text only if it had given the parameter its type.
- **Fix:** so does one that precedes the use that gave it.
- **Test:** in tests/integration/sessions/test_jobs_and_late_rows.py.
