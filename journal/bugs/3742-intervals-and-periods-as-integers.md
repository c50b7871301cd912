# 3742. Spark's intervals and pandas' periods were loaded as integers

- **Found by** a tester, a model, as a lead. The fixer of files, a model, repeated it.
- **Shown:** January 2026 became 672.
- **Cause:** Parquet has plain integers for them, and the writers' notes were not read.
- **Fix:** an interval is an `INTERVAL`, and a period is its start. A column of numbers, as 0.3.0 made it, still gets the
  number. Files of Spark 4.1.2 load rightly, and 14 frequencies agree with pandas' `start_time`.
- **Limit:** periods of business days or of less than a second stay numbers.
- **Tests:** `test_sparks_intervals_are_intervals` and the next two, in
  tests/integration/loads/test_files_of_other_writers.py.
