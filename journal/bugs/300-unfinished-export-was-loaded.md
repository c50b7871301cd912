# 300. A pattern loaded an export that had not finished

- **Found by** the tester of clients and the reviewer of the fault tests, both models.
- **Shown:** after its coordinator died, `COPY FROM 'out/*'` loaded 1.7 of 6 million rows without a word.
- **Cause:** markers were passed over unread.
- **Fix:** a wildcard refuses the files of a folder that has `_STARTED` but no `_SUCCESS`. A part can still be loaded by
  its name.
- **Cost:** one more listing for a pattern such as `part-*`, which would not pass the markers.
- **Test:** `test_an_unfinished_export_is_refused` in tests/integration/loads/test_copy_from_store.py.
