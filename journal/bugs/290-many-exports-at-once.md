# 290. Many tiny Parquet exports at once overfilled a small coordinator

- **Found by** the tester of nodes, a model. It is the rest of bug 233.
- **Shown:** 300 exports of one row took a coordinator of 256 MB to between 463 and 532 MB.
- **Cause:** each made a DuckDB instance and threads of its own, out of small allocations that are never refused.
- **Fix:** all exports share one instance and one pool of encoders. The same case peaked at 121 MB, with 34 of the
  300 turned away with `53000`, and a look at `sys.queries` took 0.6 s.
- **Test:** `test_hundreds_of_tiny_exports_at_once_stay_within_the_memory_flag` in
  tests/integration/failures/test_troubled_coordinator.py.
