# 3403. A loaded part that had left Spark's log stopped its feed

- **Found by** the tester of the fixes to loads and repeats, a model.
- **Shown:** with a log as the sink's `retention` leaves it, `ONLY_NEW` and `MARK_LOADED` got `55000`. It was never released.
- **Cause:** the check of bug 3289 preceded the choice of new objects.
- **Fix:** only the objects that are read are checked.
- **Test:** `test_a_feed_goes_on_once_a_loaded_part_has_left_sparks_log` in
  tests/integration/loads/test_reloads_and_streams.py.
