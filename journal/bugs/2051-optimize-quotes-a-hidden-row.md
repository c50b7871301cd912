# 2051. `OPTIMIZE` quoted a hidden row

- **Found by:** the tester of summaries, a model.
- **Seen:** a user under a policy got `22003` with a hidden salary, from the build of her own view's summary.
- **Cause:** builds have an administrator's rights, and their errors reached whoever ran `OPTIMIZE`.
- **Fix:** as for [2015](2015-a-readers-view-fails-optimize.md), the data never fails `OPTIMIZE`. A fault does, with its
  code and the summary's name but not its text.
- **Test:** `test_a_measure_that_fails_on_a_row_tells_only_administrators` in
  tests/integration/derived/test_upkeep_apart.py.
- **Cost:** none.
