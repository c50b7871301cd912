# 393. Parquet's delta encodings let invalid text into a table

- **Found by** a developer of loads, a model, from a lead.
- **Shown:** a file in `DELTA_BYTE_ARRAY` with the byte `FF` in a text loaded, and the column could then not be read. `{`
  loaded as `JSON`. In `DELTA_LENGTH_BYTE_ARRAY`, the halves of a character loaded as two values.
- **Cause:** DuckDB's first decoder checked nothing, and its second checked all bytes together.
- **Fix:** the first checks each value, and the second also one that starts inside a character
  (parquet-delta-text-is-checked.patch). Such a file gets `22P04`, as it does in the other encodings.
- **Test:** `test_text_is_checked_in_every_encoding` in tests/integration/loads/test_load_values.py.
- **Cost:** one more pass over text in `DELTA_BYTE_ARRAY`; not measured.
