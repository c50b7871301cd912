# A repeated job could not fill its next temporary table

- **Found by** the tester of the fixes to repeats and parameters, a model.
- **Shown:** `25P01` for a job that the manual advises. No release had it.
- **Cause:** the fix of bug 2030 took that write for the rest of a batch.
- **Fix:** a commit that changes only temporary tables names no batch.
- **Test:** in tests/integration/sessions/test_jobs_and_late_rows.py.
