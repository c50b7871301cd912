# 2141. Spark could not read a Parquet export with floats

- **Found by** the tester of outside formats, a model. It refused the encoding `BYTE_STREAM_SPLIT`.
- **Cause:** exports were written as table files are.
- **Fix:** every file that leaves Varve has only plain and dictionary encodings. The test reads the footers; Spark
  itself was not run again.
- **Cost:** exports of integers without a dictionary are larger.
- **Test:** `test_parquet_has_only_the_encodings_that_spark_reads` in
  tests/integration/loads/test_exports_for_others.py.
