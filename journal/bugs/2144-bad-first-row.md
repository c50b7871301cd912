# 2144. A bad first row sent the good ones to the rejects

- **Found by** the tester of loads and exports, a model. The header and the rows ended in the delimiter, but the first
  row was cut short.
- **Cause:** that row alone decided whether rows end in it.
- **Fix:** most of the first 1,000 do.
- **Test:** `test_most_rows_decide_whether_rows_end_in_the_delimiter` in tests/integration/loads/test_doubtful_input.py.
