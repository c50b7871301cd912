# 138. Parquet decimals and UUIDs in `DELTA_BYTE_ARRAY` were refused

- **Found by** the tester of files, a model.
- **Shown:** `22P04` for a valid file.
- **Cause:** DuckDB decodes both delta encodings of byte arrays only into strings.
- **Fix:** a patch turns such a page into a plain one.
- **What failed:** replacing the page's buffer freed the definition levels, which were still being read from it.
- **Test:** `test_decimals_and_uuids_in_deltas` in tests/integration/loads/test_load_exactly.py.
