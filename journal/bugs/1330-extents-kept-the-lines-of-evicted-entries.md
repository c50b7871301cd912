# 1330. Extents kept the lines of evicted entries

- **Found by** the reader of the disk cache, a model.
- **Shown:** when one small entry in a thousand outlived the others, the folder took 16 times what the cache counted. So a
  stream of small, short-lived files could take it far past its size.
- **Cause:** an evicted entry became a hole, but its line stayed, uncounted, until the whole extent went: up to 272 KB.
- **Fix:** a block of lines becomes a hole too, with its last entry. At worst, an entry now keeps three blocks that are not counted.
- **Test:** `AFewLastingEntriesDoNotKeepTheLinesOfAllOthers` in tests/unit/cache/disk_cache_test.cpp.
