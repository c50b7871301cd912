# 245. Small loads at once into long arrays ran out of memory

- **Found by** the developer of clients, a model, from a lead about `REAL[1536]`, which itself passed.
- **Shown:** of 16 loads at once of 20 rows into `DOUBLE[3072]`, 5 or 6 got `53200` on a coordinator of 256 MB.
- **Cause:** a chunk has room for 2,048 whole arrays, however few its rows. Whether a load is small enough to need no
  turn was judged by the number of its columns.
- **Fix:** the elements of fixed-size arrays count too, at any depth. Such loads now run one at a time.
- **The same for `INSERT`:** of 16 at once of one such row, 8 to 12 got `53200`. They now wait until their chunks fit
  beside those of others. With turns alone, up to 3 of 32 still failed, so the chunks that hold `VALUES` until they are
  written are now only as large as their rows.
- **Cost:** on a small coordinator, such an `INSERT` waits for a long `INSERT ... SELECT` of long arrays.
- **The same for queries:** one `INSERT ... SELECT`, `MERGE` or `ORDER BY ... LIMIT` of one such row failed even on a
  worker of 1 GB. A chunk now gets its room when its elements are first asked for, which most never are, and a top-N
  starts with room for one row (vectors-of-long-arrays-start-small.patch).
- **Chunks that are filled** still took 48 MB. We had guessed that only a smaller vector size would help. But most
  writers know their rows first, so scans, batches, expressions, sorts and results now take room for just those. Of 200
  queries by 32 clients on a coordinator of 256 MB, none failed with `LIMIT`, `DISTINCT`, a window or a list of arrays.
- **Later fixed as 2158:** other steps took the whole room. Of 200 queries with `first(v)` by group, 22 got `53200`. On a worker of
  256 MB, so did all with that aggregate or with two such columns.
- **Test:** `test_one_long_array_fits_any_statement`, `test_many_loads_of_long_arrays_at_once` and
  `test_many_inserts_of_long_arrays_at_once` in
  tests/integration/loads/test_load_memory.py.
