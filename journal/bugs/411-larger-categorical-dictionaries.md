# 411. A larger categorical dictionary was still unpacked for each chunk

- **Found by** a tester of the fixes, a model. It is the rest of bug 386.
- **Shown:** 700,000 categories in 26 MB took 53 s on a coordinator of 512 MB, and 1.5 million took 64 s on one of 1 GB.
- **Cause:** the bound that suits a few wide entries left room for a second row group even in a file of one, and for the
  packed page beside both.
- **Tried:** holding every such dictionary. Three row groups with 44 MB each got `53200` in a clustered load on 512 MB.
- **Tried, and undone:** holding one of over 8,192 entries if it fits in 0.7 of the reader's memory. Those files then took
  1 s and 2 s, but several files or loads at once got `53200` (bugs 438 and 444).
- **Fix:** no bound could help, since a packed page has no random access. A dictionary that does not fit is now unpacked
  once into a spill file, whose pieces of 2 KB have checksums like any other. DuckDB's decoder also reused one vector for
  all of a column's dictionaries, which keeps the strings of earlier row groups; each now gets its own.
- **Measured** on 512 MB, three alternating runs: 200,000 rows of 700,000 categories took 12.4 to 14.5 s, and take 0.9 to
  1.0 s. Three row groups of 1.1 million categories took 9.0 to 10.4 s, and take 1.3 to 1.5 s.
- **Tried, and undone:** spilling every dictionary over an eighth of the memory made a million rows of 500,000 categories
  take 2.7 to 3.2 s instead of 0.6 s. Counting the memory in use showed no gain, and would slow scans on a busy worker.
- **Test:** `test_a_categorical_column_s_dictionary_is_not_read_again_for_each_chunk` in
  tests/integration/loads/test_large_pages.py.
