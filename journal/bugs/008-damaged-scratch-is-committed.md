# 8. Damage to a node's scratch files was committed

- **Found by** the tester of the core under stress, a model.
- **Shown:** with one bit flipped in each scratch file, `OPTIMIZE` succeeded and three sums changed. The tests showed the
  same for a plain `CREATE TABLE AS`, the spool of `COPY`, an unpacked gzip file, and both kinds of export.
- **Cause:** sort runs, finished table files, spools, downloads and exports' parts went through the disk unchecked.
- **Fix:** `File::Scratch` keeps an XXH3 of each 16 KB that it writes, in memory and under the file's path. Every `File`
  that opens that path checks what it reads, and takes the size from there too. So uploads, the warming of caches and
  the CSV reader needed no change, and DuckDB's Parquet reader and writer get such a `File` through a file system of
  ours. A sort run has one checksum in each block's index entry, since its blocks are too small to round up to 16 KB.
  Damage gives `XX001`.
- **Considered:** reading each file once more before the commit. That misses a disk that answers wrongly only once, and
  costs a pass.
- **Cost:** 8 bytes of memory for each 16 KB on the disk. For time, see [bug 9](009-table-files-had-no-checksum.md).
- **Test:** tests/integration/failures/test_damaged_scratch.py, tests/unit/base/scratch_file_test.cpp, and `ADamagedRunIsRefused`
  in tests/unit/load/sort_test.cpp.
