# Hex bytes with spaces were stored as other bytes

- **Found by** the tester of the dialect, a model.
- **Shown:** `'\xde ad be ef'` stored ten bytes.
- **Cause:** the reader of hex gave up at the space, and DuckDB's cast then read one escape and letters.
- **Fix:** the one reader allows white space between pairs, and parameters use it too. A quoted default takes the
  dialect's cast.
- **Test:** tests/dialect/cases/quoted_values.sql.
- **Cost:** `'\x00 '` is now one byte, also in `duckdb`.
