# 141. Rows under 2 MB were refused as malformed

- **Found by** the tester of files, a model.
- **Shown:** `22P04` for 1.1 MB of bytes in the binary format.
- **Cause:** the limit was applied to the copy as CSV, in which quotes and bytes double.
- **Fix:** it is applied to the row as it was sent, with `54000`.
- **Test:** `test_a_row_counts_as_long_as_it_was_sent` in tests/integration/loads/test_load_exactly.py.
