# 137. Many tiny CSV loads at once ran out of memory

- **Found by** the tester of suspects, a model.
- **Shown:** up to 63 of 1,280 loads of four bytes got `53200`.
- **Cause:** DuckDB's reader took 32 MB for each, and small loads take no turns.
- **Fix:** the reader of bug 120 allocates no more than the file has.
- **Test:** `test_many_small_loads_at_once` in tests/integration/loads/test_load_memory.py.
