# 158. Many groups in one bucket did not spill

- **Found by** the tester of known issues, a model.
- **Shown:** `53200` for 2.9 million long keys on workers of 256 MB.
- **Cause:** DuckDB spills a grouping into 256 partitions and keeps two blocks of each in memory: 128 MB, of the 91 that
  such a worker has for it.
- **Fix:** it takes as many partitions as fit in half of that memory (spilled-groups-fit-their-memory.patch).
- **Test:** `test_many_groups_in_one_bucket_spill` in tests/integration/queries/test_large_outputs.py.
- **Limit:** each partition must still fit in memory, and this worker has 64.
