# A restart of MinIO failed a large write

- **Found by** the tester of stores, a model.
- **Shown:** MinIO was killed while it joined an upload's parts. The repeat got `InvalidPart`, and the write `58030`.
- **Cause:** only `NoSuchUpload` began a new upload.
- **Fix:** `InvalidPart` does too, within the same 30 s. Thirty writes through 29 such kills of MinIO then succeeded.
- **Cost:** a store that always says so fails a write after 30 s, and not at once.
- **Test:** `test_an_upload_whose_parts_the_store_has_lost_begins_again` in tests/integration/store/test_faults_of_real_stores.py.
