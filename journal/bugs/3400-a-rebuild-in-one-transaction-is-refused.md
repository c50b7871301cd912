# 3400. A rebuild from two folders in one transaction works only once

- **Found by** the tester of the fixes to loads and repeats, a model.
- **Shown:** a transaction replaces a table and runs two `ONLY_NEW` loads. From its second run on it gets `55000`, though
  no object has changed. 0.3.0 runs it, and so do separate transactions.
- **Cause:** since the fix of bug 2952, `Doubts::Cover` knows no order among the patterns of one version.
- **Fix:** none has been tried.
- **Test:** `test_a_rebuild_from_two_folders_can_run_again` in
  tests/integration/loads/test_reloads_and_streams.py, which is expected to fail.
