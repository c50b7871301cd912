# 165. Ordinary Parquet with wide rows ran out of memory

- **Found by** the tester of loads and answers, a model.
- **Shown:** DuckDB's file of 200,000 rows of 1 KB got `53200` on an idle coordinator of 2 GB, and one of a million rows
  on 4 GB.
- **Cause:** DuckDB writes pages of 100 MB. Each thread held three buffers of 128 MB, and more memory only brought more
  threads.
- **Fix:** Large buffers are no longer rounded up, and the first file's footer decides how many threads read
  (duckdb/patches/parquet-with-large-pages.patch).
  A large page of plain values, in Snappy, zstd or uncompressed, is unpacked as its values are read. Snappy's library
  cannot do that, so the patch has a decoder of its own; its speed was not measured.
- **The rest:** gzip, Brotli and LZ4 are now unpacked in pieces too, and the delta, split and dictionary encodings are
  decoded so. A page with several streams gets an unpacker for each. pyarrow's defaults turned out to be the commonest
  case: they put 1,024 values in a dictionary, so values of 20 KB failed on 256 MB. A dictionary of over an eighth of the
  reader's memory now stays in its file, and is unpacked again when an earlier entry is wanted.
- **What failed:** such a dictionary's entries are copied for each row, so DuckDB's files of repeated wide values, which had
  loaded, ran out of memory. Chunks are now sized by the footer's count of distinct values. Where the footer hides the
  repeats, the dictionary is held as before.
- **Rejected:** mapping an unpacked page from a file, which would put unchecked bytes on disk.
- **Cost:** such a dictionary is unpacked up to once for each chunk of rows. 3,000 values of 100 KB, drawn at random from
  600, loaded in 2.2 s. So is a page of split values of over 16 bytes. Levels and `BOOLEAN`s are held whole.
- **The last case** got `53200`, since a chunk's rows were chosen before any page's header was read, and each row copied
  its entry. Now the dictionary's own header sizes the chunks, and each batch of values gets a small dictionary of its
  distinct entries, which its rows share. Those come from the disk (bug 411). Two columns like that of bug 387 load on
  512 MB in 3.0 to 3.9 s.
- **Limit:** chunks are sized by the mean entry, as they are by the mean value in plain pages. Many different, far
  longer entries in adjacent rows still have to fit at once.
- **Test:** The last three in tests/integration/loads/test_load_memory.py, and tests/integration/loads/test_large_pages.py.
