# 1221. A summary with a region stopped the worker, as a join's side

- **Found by** a model, when a new probe joined the masked rows of a file. It was never released.
- **Shown:** delete a few rows of a summarised table, then aggregate it as the smaller side of a join. Each worker that tried
  stopped with "broken invariant", and the query failed with `57P03`. No answer was wrong.
- **Cause:** the kernels took an entry's row count for exact unless it was a sorted copy's. It is not for a region either, nor
  for the difference of two masks.
- **Fix:** the rows of all three are counted.
- **Test:** `test_a_join_can_look_up_the_rows_of_a_region_or_of_a_mask` in tests/integration/derived/test_summaries.py.
