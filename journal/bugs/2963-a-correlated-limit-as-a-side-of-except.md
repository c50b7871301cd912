# A correlated `LIMIT` as a side of `EXCEPT` gets `XX000`

- **Found by** the tester of the fixes to repeats and parameters, a model.
- **Shown:** 3 of 2,034 random subqueries in branches. 0.3.0 answers them.
- **Cause:** not traced, and neither is the commit. The flattened limit's row number may stay among the side's columns.
- **Fix:** none was tried yet.
- **Test:** expected to fail in tests/integration/sessions/test_jobs_and_late_rows.py.
