# Escapes are read in Parquet strings that fill a `BLOB[]`

- **Found by** the tester of the fixes to loads and the store, a model.
- **Shown:** the five bytes `a\x00` become two. 0.3.0 has it too.
- **Cause:** only a top-level string is encoded before its cast.
- **Fix:** `ReadLeaves`, which pairs each leaf with its place in the table's type, takes a string's bytes at any depth.
- **Test:** `test_no_escapes_are_read_in_parquet_strings` in tests/integration/loads/test_rebuilds_and_nested_values.py.
