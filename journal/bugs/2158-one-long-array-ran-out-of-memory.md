# 2158. One row of long arrays ran out of memory

- **Found** by a reader of the journal, a model: on a worker of 256 MB, `SELECT v, w` and `first(v)` of one row of
  `DOUBLE[3072]` got `53200`. It is what remained of bug 245.
- **Cause:** a worker's batch and an aggregate's result each took room for 2,048 arrays.
- **Fix:** both take room for just their rows. A batch sends each chunk of long arrays as it is.
- **Test:** `test_one_row_of_long_arrays_fits_a_small_worker` in tests/integration/limits/test_long_rows.py, and the case of
  `test_many_queries_of_long_arrays_at_once` that was expected to fail.
- **Cost:** small chunks of long arrays are no longer joined in a batch.
