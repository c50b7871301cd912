# 7058. `VACUUM` of a small table ignored its timeout

- **Found by** the tester of scale, a model.
- **Shown:** beside 10,000 clones of 10,000 files, a timeout of 1 s ended it after 6 s.
- **Cause:** the report looks through every other table's files for shared ones, and never looked for a cancel.
- **Fix:** it looks for one before each table's files.
- **Not done:** without a timeout it takes as long as before, and the files of one table are listed in one step.
- **Test:** `test_a_timeout_stops_the_report_of_a_vacuum` in tests/integration/limits/test_large_catalogs.py, which counts CPU time.
