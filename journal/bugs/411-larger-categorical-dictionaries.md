# 411. A larger categorical dictionary was still unpacked for each chunk

- **Found by** a tester of the fixes, a model. It is the rest of bug 386.
- **Shown:** 700,000 categories in 26 MB took 53 s on a coordinator of 512 MB, and 1.5 million took 64 s on one of 1 GB.
- **Cause:** the bound that suits a few wide entries left room for a second row group even in a file of one, and for the
  packed page beside both.
- **Tried:** holding every such dictionary. Three row groups with 44 MB each got `53200` in a clustered load on 512 MB.
- **Tried, and undone:** holding one of over 8,192 entries if it fits in 0.7 of the reader's memory. Those files then took
  1 s and 2 s, but several files or loads at once got `53200` (bugs 438 and 444).
- **Open:** such a dictionary is unpacked for each chunk. Two columns like that of bug 387 get `53200` on 512 MB, which is
  bug 165.
- **Test:** `test_a_categorical_column_s_dictionary_is_not_read_again_for_each_chunk` in
  tests/integration/loads/test_large_pages.py.
