# More hot data than memory

**Problem.** A read from the cache's disk was made by the scanning thread, of a whole column, and then entered the memory
tier under the exclusive lock. The tier had a quarter of the worker's memory even when queries used none of the rest.

## Method and roofline

Eight shapes of `bench.wide` over 45 million sales, in closed loops of 1.5 to 2.5 s. The hot set is about 450 MB in memory,
and the tier was held at 110 MB. The disk gave 960 MB/s to eight `dd iflag=direct`, and a request took 0.2 ms. The machine
has far more memory than that, so for the page cache's misses each file's pages were dropped after each read. That also
keeps scans from sharing a read, so those rows are pessimistic. Each variant was a temporary switch in one build. The load
average was 70 to 90 on 32 cores. All three runs are given.

| A worker on two cores | Queries/s | CPU, ms a query | Disk, MB/s |
|---|--:|--:|--:|
| All in memory | 43 (warming), 69, 67 | 42, 27, 29 | 0 |
| Misses of the page cache, no read-ahead | 5, 4, 5 | 238, 261, 199 | 253, 197, 222 |
| The same, with `POSIX_FADV_WILLNEED` ahead | 11, 11, 12 | 127, 139, 134 | 366, 473, 504 |
| **`O_DIRECT` on threads, ahead** | 28, 29, 27 | 68, 65, 70 | 786, 763, 814 |

So direct reads reach 79 to 85% of this disk's rate; on twelve cores it was 74 to 88%. But the two cores were then full. **With a
disk twice as fast they would reach only 41% of the rate in memory.** That profile is flat: system calls and switches 35%,
the checksum 10% (it is the first to touch the bytes), unpacking 7%.

My first guess was `WILLNEED` alone: no threads and no buffers. It does fill the disk from twelve cores, but taking,
filling, copying and dropping pages costs more than all the rest of a scan. Direct reads alone would waste the half of a
host that a worker's default leaves free. So entries are split by their random IDs: as many as the host has room for use
the page cache, and the rest go past it. `io_uring` would spare the switches, and was not tried.

## The other changes, each by itself

From the page cache, on twelve cores, in ms of CPU a query:

| Change | Without | With |
|---|--:|--:|
| One read in eight enters a full tier | 169, 183, 167 | 156, 129, 133 |
| Only the blocks of the rows that zones leave | 145, 139, 151 | 156, 129, 133 |
| The same for `top_brands` alone | 162 | 63 |
| Unpacking with `vpermb` and `vpmultishiftqb`, not `pdep` | 117, 108, 109 | 90, 89, 86 |

Parts hardly show in the mix, whose bytes are mostly `top_stores`' whole columns. They are chosen from the scan's own
filters and the key's zones, and not from the kernels' mask, because only that is known early enough to read ahead.

## Fewer bytes

- The tier grows into whatever the process has to spare, less a seventh, and yields it on demand. That is up to three
  times its own share, more than any narrower encoding offered.
- Plain values that are seven eighths NULL are stored without them, and spread out at each use: by its layout, 0.4 bytes
  a row instead of 8.1 for a double that 3% of rows have. The time to spread them was not measured.
- Codes of 3 bytes or of any number of bits would save a quarter to two fifths of the keys and amounts. They change every
  loop of the kernels, and were not built; nor were smaller dictionaries.

## A disk that is too small

With a store of 27 ms, six clients and a hot set of 360 MB, disks of 400, 200 and 80 MB gave about 32, 4 and under 1 query a
second. The share of misses grows smoothly, but a miss costs some 15 ms of CPU for each MB: the request, a file for the
chunk, conversion, a file for the form. **So the rate still falls steeply.** [disk-parts.md](disk-parts.md) goes on from here.

## Conversion

In a cold scan the encoder's passes took three times as long as Parquet's decoder: bounds and codes in scalar loops, and
flattening dictionary vectors with their masks. Those are now vector loops and one gather. They were 11% of that profile,
against a third for the first touch of fresh pages, and the gain was not measured by itself.
