# 2545. Many good rows went into one reject

- **Found by** the tester of the fixes to loads, a model. Under a header in LF, 100,000 rows in CR were one bad line, and the
  load succeeded without them. It was never released.
- **Cause:** the fix of bug 2133 set a record aside whatever its number of stray line breaks.
- **Fix:** more than one fails the load.
- **Test:** `test_rows_with_another_ending_are_not_one_reject` in tests/integration/loads/test_doubtful_input.py.
