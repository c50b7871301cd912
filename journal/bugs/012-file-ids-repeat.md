# 12. File IDs repeated after a store was put back from a copy

- **Found by** the tester of the operator's tools, a model.
- **Shown:** Caches served the rows of the discarded history.
- **Cause:** An ID was a lease's number and a count from 0.
- **Fix:** The count starts at a random one of 2^37 numbers. Two histories that each write n files under one lease
  collide with a chance of about 2n in 2^37.
- **Test:** `test_caches_serve_no_rows_of_a_history_that_the_store_has_lost` in tests/integration/store/test_one_store.py.
