# A bad value in a Parquet file failed a load that had a table of rejects

- **Found by** the tester of connectors, a model.
- **Shown:** one map with a repeated key failed the whole load with `22P04`. So did malformed JSON, and a timestamp in milliseconds that is out of range.
- **Cause:** `VisitBadRows` made a `duckdb::Value` of each row, which throws for such a map. The other two are thrown by DuckDB's reader, for a whole chunk.
- **Fix:** a row is judged and shown from a copy of its vector's row. A slice would not do, since it keeps the other rows' elements.
- **Still open:** the two errors of the reader. Nothing was tried. A patch would have to give those values as they are stored, as it does for `INT96`.
- **Cost:** none for a load without bad rows.
- **Test:** `test_a_parquet_map_with_a_repeated_key_is_set_aside` in tests/integration/loads/test_rejects.py. The test after it is expected to fail.
