# 3885. Spark's note overrides Arrow's unit

- **Found by** a tester of the fixes of loads, a model.
- **Shown:** pyarrow cast a column that Spark's note calls an interval to a duration, and kept the note. One hour was loaded
  as 0.0036 s from seconds, and as 1,000 hours from nanoseconds. 0.3.0 is right.
- **Cause,** by reading: since the fix of bug 3742, `FormOfLeaf` prefers Spark's note to Arrow's schema.
- **Fix:** Arrow's unit comes first.
- **Test:** `test_an_interval_of_spark_that_arrow_rewrote_has_arrows_unit` in
  tests/integration/loads/test_files_of_other_writers.py.
