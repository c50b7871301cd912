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
  starts with room for one row (long-arrays-wait-for-their-room.patch).
- **Still open:** a chunk that is filled still takes 48 MB, so statements at once can crowd each other out. Of 1,000
  queries by 32 clients on 256 MB, 7 got `53200`, where 336 did. A fix needs chunks of fewer rows, a number that is
  compiled into DuckDB.
- **Test:** `test_one_long_array_fits_any_statement`, `test_many_loads_of_long_arrays_at_once` and
  `test_many_inserts_of_long_arrays_at_once` in
  tests/integration/loads/test_load_memory.py. `test_many_queries_of_long_arrays_at_once` there is expected to fail.
