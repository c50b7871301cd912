# 2129. `varve load` took an unfinished export

- **Found by** the tester of loads and exports, a model. A downloaded folder with `_STARTED` and no `_SUCCESS` gave part
  of the rows.
- **Cause:** only the store's listing looked for the markers.
- **Fix:** the disk's search asks the same function as in bug 2119.
- **Test:** `test_a_downloaded_export_must_have_finished` in tests/integration/loads/test_doubtful_input.py.
