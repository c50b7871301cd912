# 2015. A reader's valid materialized view failed the table's `OPTIMIZE`

- **Found by:** the tester of summaries, a model.
- **Seen:** `22012`, from rows that the view's `WHERE` leaves out.
- **Cause:** `OPTIMIZE` passed on any error of a declared summary, and a view's counts as declared.
- **Fix:** an error of the data goes only to `sys.derived`.
- **Test:** `test_a_measure_that_fails_on_a_row_tells_only_administrators` in
  tests/integration/derived/test_upkeep_apart.py.
- **Cost:** `OPTIMIZE` no longer fails for a declared summary that the data rules out.
