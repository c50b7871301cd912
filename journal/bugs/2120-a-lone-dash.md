# 2120. A spreadsheet's ` - ` was loaded as 0

- **Found by** the tester who followed public bug reports, a model. It went into integer and decimal columns without a
  word.
- **Cause:** DuckDB's integer cast took the space for the number's end, though no digit had come.
- **Fix:** the patch `sign-alone-is-no-number`, so casts refuse it too.
- **Test:** `test_a_sign_alone_is_no_number` in tests/integration/loads/test_doubtful_input.py.
