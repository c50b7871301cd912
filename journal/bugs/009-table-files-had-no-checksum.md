# 9. Table files had no checksum, and a restore only counted them

- **Found by** a design review and the tester of the operator's tools, both models.
- **Shown:** one flipped bit in the store, or in a backup, gave another sum without an error.
- **Cause:** the writer set no page checksums, and the catalog knew only each file's size.
- **Fix:** a list of each column chunk's length and XXH3 lies just before Parquet's footer, and the catalog has the
  checksum of that list and the footer. So a file is tied to its entry, and another valid file under its key fails too.
  Scans and rewrites check a chunk when they take it from the cache, whoever fetched it; after a mismatch they ask the
  store once more, so a file that has been put right works at once. `backup` and `restore` check every byte that they
  copy, and read again what an earlier run has left.
- **Considered:** Parquet's page CRCs leave out the page headers and the footer, and a backup would need a Parquet
  reader. Key-value metadata is given to DuckDB's writer before the first row.
- **Files of earlier releases:** compaction rewrites each, in the background from a minute after a start, or at
  `OPTIMIZE` (`test_an_earlier_release_s_file_gets_checksums`). That writes the database once more, and keeps both
  copies for a retention.
- **Late checksums:** that left out the files that only past versions have, and tables without automatic compaction. So
  each coordinator, as it starts, also reads every such file that has no record yet, and creates one beside it with a
  checksum for each 64 KiB. Workers check what they fetch from the store against it, for a peer too. Backups and restores
  check and copy it, and the sweep takes it after its file. A damaged record counts as none, with a warning.
- **Considered for those:** lists in the catalog would take 20 MB for each TB, on every replica and coordinator. Checking
  as a scan takes a chunk from the cache would make warm reads need the store, for the record.
- **What remains:** damage before a file's record is made. No fix exists for damage before the upgrade: those releases
  recorded nothing but size and bounds, so a file with a changed value can be exactly what they would have written for
  that value. So it is a step of the upgrade, and a test checks only that later damage is noticed.
- **Cost of late checksums:** up to one read of those files by each coordinator, and then one GET for each at every start.
  A cold read of one takes a GET for the record first, and up to 128 KiB more for each chunk.
- **Cost:** 8 bytes for each file in the catalog, and 16 for each chunk: 17,616 bytes in 856 MB. These are medians of
  five alternating runs on 4 cores of a host that was busy with other work, in seconds (and CPU seconds). They include
  bugs 8 and 10. The first two columns differ by up to a third where their code should not, so that is the noise.

  | | 6ad3da6 | Just before | With checksums |
  |---|---|---|---|
  | Load 5 million rows of CSV | 2.00 (3.99) | 1.50 (3.44) | 1.76 (3.98) |
  | `CREATE TABLE AS`, 20 million rows of three integers | 1.09 (2.83) | 0.99 (2.66) | 1.15 (3.07) |
  | The same, clustered | 3.84 (8.84) | 3.75 (8.32) | 3.96 (9.37) |
  | A cold scan of it | 0.85 (2.69) | 0.61 (2.01) | 0.86 (2.83) |
  | 20 warm scans | 3.09 (11.52) | 3.37 (12.04) | 3.29 (12.22) |
  | A window whose sort spills | 4.69 (5.77) | 5.55 (6.61) | 5.51 (6.38) |

  Writes seem to take 5 to 15% more CPU. Warm scans of scan-ready forms compute no further checksum.
- **Test:** tests/integration/failures/test_damaged_table_files.py, and tests/stored_formats/test_late_checksums.py.
  tests/stored_formats/test_each_object.py loses, flips and cuts
  each object of a store and of a backup in turn. That showed that a damaged slot or checkpoint was not named; now it
  is. It also showed [bug 181](181-lost-newest-slot.md).
