# 980. A scan of a region had its row group reordered

- **Found by** a model, when a worker crashed under the retail portal's writes at 200 million lines. It was never released.
- **Cause:** the cache sorts hot row groups in the background, and read them as the scan that asked had: with a summary's
  region. Where that left no rows, a constant key had none, while the other columns had all. With such a key first, a wrong
  form might have been cached instead; none was seen.
- **Fix:** one flag says that a unit stands for its whole row group. Only then is it counted, or read in another order. The
  sort checks that.
- **Why the random tests missed it:** presumably their row groups are too small or too cold to be reordered.
- **Test:** `ScansOfARegionReorderNothing` in tests/unit/load/reordering_test.cpp.
