# 1660. The pool of samples had no bound in bytes

- **Found** by a reader, a model, before the pool was released.
- **Shown:** a measure holds its constants, as in `max(greatest(note, '...'))`. With 100 KB in each, one reader grew the object to
  17 MB in 6 s, and the coordinator to 455 MB. No restart would have shrunk it. A stray object of 600 MB in its place was read whole.
- **Fix:** a sample over 32 KB loses its summary, the pool keeps its newest 16 MB, and a far larger object counts as damaged.
  That costs one listing for each pooling.
- **Tried, and sound:** filters' and policies' constants are not stored, `COPY` cannot read the object, and backups leave it out.
  Choices go on after a dropped dimension, a replaced table, a restore and a take-over. Queries and a stop do not wait for a
  store that refuses the samples. An idle cluster asked nothing about them in 15 s.
- **Tests:** `test_long_constants_do_not_swell_the_pool` and `test_a_damaged_pool_is_gathered_anew`.
