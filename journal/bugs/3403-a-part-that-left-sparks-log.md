# 3403. A loaded part that has left Spark's log stops a feed

- **Found by** the tester of the fixes to loads and repeats, a model.
- **Shown:** with a handwritten log whose compacted batch lacks an old part, as the sink's `retention` should leave it.
  `ONLY_NEW` and `MARK_LOADED` get `55000`. 0.3.0 goes on.
- **Cause:** the check of bug 3289 covers all listed parts, and not only the new ones.
- **Fix:** none has been tried.
- **Test:** `test_a_feed_goes_on_once_a_loaded_part_has_left_sparks_log` in
  tests/integration/loads/test_reloads_and_streams.py, which is expected to fail.
