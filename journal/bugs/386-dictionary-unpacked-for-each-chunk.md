# 386. A categorical column's dictionary was unpacked again for each chunk

- **Found by** the tester of the answers' and loads' fixes, a model. It came from the fix of bug 165.
- **Shown:** a file of 19 MB took 43 s on a coordinator of 512 MB, and 0.7 s before.
- **Cause:** any dictionary over an eighth of the reader's memory stayed in its file, though it would have fitted.
- **Fix:** it is held if it fits beside its row group's others, and fewer threads read such a file
  (parquet-with-large-pages.patch). That file now takes 0.8 s.
- **What failed:** with three quarters of the memory as the bound, 2 of 20 files with wide dictionaries got `53200` at
  512 MB. With 0.6, all load, also at 256 MB.
- **Left:** a dictionary that does not fit is still unpacked again and again.
- **Test:** `test_a_categorical_column_s_dictionary_is_not_read_again_for_each_chunk` in
  tests/integration/loads/test_large_pages.py counts the bytes that the coordinator reads.
