# 224. Out of descriptors, a load blamed its file and left scratch files

- **Found by** a tester of the operator's tools, a model.
- **Shown:** A good Parquet file got `22P04`, and 13 MB of scratch files stayed.
- **Cause:** Every I/O error of a reader counted as a malformed file. Removing a folder takes a descriptor, and was
  tried once.
- **Fix:** An I/O error that names a fault of the host keeps `58030`. A folder that cannot be removed is tried again
  whenever another is done with.
- **Test:** `test_a_load_blames_no_file_and_leaves_none` in tests/integration/failures/test_no_descriptors.py.
