# The disk as the main tier

**Problem.** At 20 billion rows a host has about 24 GB of disk for 16 GB of stored files, and far less memory. A study had found a
cache of three times its table, written over five times for each byte fetched, and a seventh of the rate at four times the memory.

## Method and roofline

`python -m bench tiers`: the retail portal at 30 million lines with its set-up, reuse off, no writes, 12 clients, and all of it on three
cores. The traffic reads 2.1 to 2.5 GB of forms, very unevenly. Workers are told to use no page cache, and their files are dropped from
it every 5 s. That left the old code up to 450 MB there, so it was made to drop each file after reading it, which cost it some CPU.

| Direct reads of | 4 KB | 16 KB | 64 KB | 256 KB |
|---|--:|--:|--:|--:|
| MB/s, 32 at a time | 220 | 765 | 1,261 | 1,872 |
| CPU, µs each, 32 at a time | 8 | 7 | 15 | 32 |
| The same, one at a time | 43 | 65 | 64 | 97 |

So a request costs the disk as much as 32 KB. Reads average 80 KB, so 1.3 GB/s allow about 1,800 queries a second at 0.7 MB, and 900
at 1.4. Three cores are bound by their CPU.

## Result

Old and new ran in turns, but for the first new run. **The machine's speed drifted by a factor of three,** also within a run, so the
rates are rough. The coordinator's work does not depend on the tier, which makes its CPU the steadier yardstick.

| Worker's memory | | 5 GB | 500 MB | 200 MB |
|---|---|---|---|---|
| Queries/s, then the share of that | Old | 873, 512, 512 | 51, 74, 80% | 36, 51, 45% |
| | New | 1,251, 328, 444, 490 | 50, 127, 83, 83% | 42, 170, 75, 63% |
| Worker's CPU ÷ coordinator's | Old | 1.07, 1.03, 1.14 | 1.29, 1.43, 1.50 | 1.74, 1.69, 1.93 |
| | New | 1.10, 1.10, 1.04, 1.09 | 1.31, 1.15, 1.28, 1.35 | 1.54, 1.51, 1.52, 1.56 |
| Read, MB a query | Old | | 0.96, 1.20, 1.21 | 2.00, 2.03, 2.21 |
| | New | | 0.68, 0.63, 0.76, 0.79 | 1.32, 1.33, 1.51, 1.38 |

| From empty caches, MB | Fetched | Written | On disk |
|---|---|---|---|
| Old | 1,109; 1,030 | 2,604; 2,353 | 1,471; 1,332, or 1.3 times |
| New | 1,139; 1,019 | 1,104; 971 | 1,038; 925, or 0.91 times |

Written bytes are those given to the kernel, which may drop a deleted file's unwritten. I had expected the study's collapse, but sorted
files and summaries had already cured most of it. The 60 answers that were computed anew agreed.

## Each change

- **Packing by arrays** is all of the gain in size. The old packer dropped bits that were zero in a whole block. Now each 4 KB of codes
  has its own base, may store steps, and stores high bits only for the words that have them. That one rule covers ascending keys, short runs,
  mostly zero amounts and outliers. Unpacking rose from 3% of the worker to 7% at 200 MB.
- **A chunk waits 3 s in memory for its form,** and is otherwise never written. The chunks of a newly written file still are.
- **Extents** made under 200 files of 13,000. Their gain in CPU was not measured apart. Holes keep eviction by entry with no compaction, and
  since no place is used twice, a read needs no lock.
- **Dictionaries precede their codes,** so a part with its head is one request. Not measured apart.
- **Entering memory.** Over half of all reads were promotions, since each ending query left room that the next took back. Counting that
  room as taken for 10 s after an eviction brought 0.67 MB a query to 0.59. Thresholds of one, two and four times an entry's size gave
  0.64, 0.63 and 0.59, in one run each. The policy is a weak lever: most misses are whole columns.

## What failed

- **Writing whole extents from a thread, past the page cache.** A killed worker lost its last seconds of entries, which a test of
  handover forbids. Now the kernel holds them.
- **zstd at level 1 for what is not codes** came back at 0.5 to 0.6 GB/s, slower than the disk. Decimal doubles are now packed by their
  digits, and the rest is at level -1: 0.9 to 1.2 GB/s for text, and 0.6 for other doubles. **That is a cost** for such columns that miss memory but
  hit the page cache, which were merely copied. LZ4 gave 1.7 to 3.1 GB/s for 15 to 55% more bytes, but is one more library. The table's runs
  had it; this traffic reads hardly any such column.

## Review

A model that had not written the cache compared the changed tests of damage with their old versions.

| Test | Verdict |
|---|---|
| `ReadsAndChecksOnlyThePartsThatAreAskedFor` | Stricter: all 20 reads of the sound part must be served, not 10. It took a line for 128 bytes, not 136, but hit the same block |
| `APartThatWasReadAheadNeedsNoFurtherRequestAndIsCheckedToo` | Stricter: one read must leave the head in memory, not six. The damage and the assertions are the same |
| `DamagedFormsAreMadeAgain` | Weaker: it damaged every block, so checking only an entry's first would have passed. It now also damages just the middle of each |

It found [1330](bugs/1330-extents-kept-the-lines-of-evicted-entries.md) and fixed [1331](bugs/1331-handover-counted-unpacked-sizes.md).
Answers agreed with DuckDB's for -0.0, NaN, digits around 2^31 and widened columns, through kills, resizes and a disk that kept filling up.

`test_every_version_matches_the_model[1-False]` had failed once, with its output lost. In 37 runs it failed once more, with every read
right: it demands a mask, but looked only afterwards, when that run's versions had nearly all expired. It now looks during the run too.

## Left

With a disk of 700 MB, two thirds of the need, and 550 MB of memory, one run gave 169 queries a second at 4.5 ms of the worker: twelve clients
then wait for the store. A table whose rows the cache reorders still has two forms on disk until room is short.
