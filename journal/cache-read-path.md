# How a warm chunk is read

**Problem.** Every dashboard query reads cached chunks of 1 KB to a few MB, thousands a second per worker, on all threads.
The disk may be corrupted, truncated, emptied or filled while the worker runs, and that must never give wrong bytes or
end the process.

## Candidates

All are in `bench/micro/cache_read.cpp` (first in commit 8a8b160). Microseconds per read, including one pass over the
bytes, for random reads of up to 512 MB in the page cache; 1 thread / 8 threads. Measured once each for 0.7 s, on a
32-core EPYC virtual machine at a load average of 27 to 37, so only gaps of a factor of two mean much.

| Way | 4 KB | 128 KB | 2 MB | Safe? |
|---|---|---|---|---|
| Kept mmap, checked once | 0.7 / 1.0 | 10 / 23 | 102 / 256 | No |
| Kept mmap, checked each time | 1.5 / 2.6 | 17 / 36 | 186 / 313 | No |
| New mmap, checked each time | 13 / 148 | 41 / 453 | 207 / 1,017 | No |
| Kept descriptor, pread, check | 3.6 / 5.8 | 23 / 57 | 409 / 492 | Yes |
| **Open, pread, check** | 10 / 20 | 44 / 123 | 433 / 558 | Yes |
| **Verified copy in memory** | 2.3 / 5.7 | 14 / 39 | 288 / 205 | Yes |

No form of mmap is safe. A write to the file shows through the mapping, even a private one, after the check and while the
scan reads. Truncation turns the next access into SIGBUS, somewhere inside DuckDB's decoder. Mapping afresh is also the
slowest way on many threads, presumably because each unmap interrupts the other cores.

Kept descriptors save 7 to 20 µs a read on one thread. But 10 GB of 100 KB chunks is 100,000 descriptors, so they would
need a bounded cache of their own, and a file that is held open keeps its space after the folder is emptied.

**Chosen:** open, pread and check, behind a bounded tier of verified copies in memory. That tier is the cache that kept
descriptors would have needed, and does more for it: no system call, copy or checksum. It is also the only safe way to
scan bytes in place, which a scan-ready form of columns will want. Its price is that hot chunks are in memory twice, until
the kernel drops the pages that nobody reads any more.

## A wrong guess: one plain mutex is enough

A look-up holds the lock for a hash probe, so contention seemed out of reach. In commit 8a8b160 a 4 KB hit in memory took
1.8 µs on one thread and 35 µs on eight, twice the lock for each read. S3-FIFO moves nothing on a hit, so hits now share a
reader's lock and bump an atomic counter: 5.7 µs on eight threads, on a busier machine. A read from disk still takes the
lock exclusively to enter the memory tier. The benchmark's disk row has that tier off, so it does not show this cost.

## One file per entry

Large segment files would save inodes and the open. They were not built: they need compaction or eviction by segment, and
an index that survives crashes. With a file per entry, eviction is an unlink, and the file's name (a random ID, the size
and the entry's name) is the index, so a restart only lists the folder. Nothing is staged, renamed or synced, since a half
written file fails its checksum like any other damage. An ID is never used twice, so there is no leftover file to reuse.

## A checksum is not enough

File IDs are a lease and a counter, and start over in a new database. A worker's folder that outlives its database would
serve the old rows with valid checksums. So each database has a random ID in the store, which is part of every checksum.
The price is one GET when a worker starts.
