# 2150. Functions over long rows ignored a timeout

- **Found** by the tester of stress, a model: `regexp_count` over 2,000 texts of 27 KB worked on for over 5 s after a
  timeout of 1 s.
- **Cause:** `ByRow` had no stop point between rows, nor had DuckDB's regular expressions, so a cancel was seen once for
  each 2,048 rows.
- **Fix:** the loop over rows has the stop point. So have the loops within one value that can take more than linear time:
  matches, bracketed classes, the levels of JSON and the elements of an array's text. In DuckDB it is where each text and
  pattern is handed to RE2.
- **A wrong guess:** that an array of 900 dimensions spent its 14 s in being parsed. It was the statistics of the constant,
  which now have a stop point too.
- **Test:** `test_a_timeout_ends_a_function_between_rows` in tests/integration/limits/test_long_rows.py.
- **Cost:** one call for each row; not measured.
