# 1622. A scan of several quick batches starved on a saturated worker

- **Shown** with 12 clients of 4 ms queries on one thread. Of 12 small queries over 100 files, 6 had not ended after 8 s. After the fix, the
  slowest took 0.12 s.
- **Cause:** the least served scan went first, and only those that had run for a whole slice were owed a share. One that had run for a
  millisecond stood behind every new scan, and was owed nothing.
- **Fix:** a scan keeps its place until it has had a slice.
- **Test:** `AScanOfSeveralQuickBatchesEndsThoughNewScansKeepComing`.
