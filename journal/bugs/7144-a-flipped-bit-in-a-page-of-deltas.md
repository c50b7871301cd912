# One flipped bit in a Parquet page ended the coordinator

- **Found by** the tester of connectors and tools, a model.
- **Shown:** a page of `DELTA_BYTE_ARRAY` with a block size of 0 overwrote the heap. A job that went on to its second coordinator ended that too.
- **Cause:** DuckDB's decoder took 0 for a multiple of 32, and then decoded a negative number of values into no room.
- **Fix:** parquet.patch refuses that size, counts beyond 31 bits, and a length that wraps around. The end of a block is now skipped without a buffer.
- **Cost:** none.
- **Test:** `test_a_page_of_deltas_whose_blocks_are_empty_is_refused` in tests/integration/loads/test_odd_names_and_values.py.
