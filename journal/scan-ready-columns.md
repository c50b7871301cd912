# The scan-ready form of columns

**Problem.** Every warm query decoded Parquet again: 2 to 5 times the CPU of DuckDB on its own storage for a selective
scan, and far too slow a source for fused kernels. [The manual](../docs/inside/cache.md#the-scan-ready-form) has the form.
All numbers here are from a shared 32-core EPYC virtual machine at a load average of 45 to 180, so gaps under a fifth
mean little.

## The encoding

One base, step and width for a whole row group, with byte-aligned codes, so that a kernel picks its loop once a unit and
can index a look-up table by code. Per-block bases would be smaller for drifting keys such as `l_orderkey`, and were not
built. The step is the values' greatest common divisor: a day of timestamps in whole seconds needs 8 bytes as
microseconds, and 2 with it.

Dictionaries first stopped at a quarter of the rows (a699211). That left a skewed column of 50,000 URLs plain, and the
kernels did three times the work on it. The limit is now three quarters, with an early exit at 16,384 entries for text
that is nearly all distinct. Plain text is not compressed: `l_comment` takes 2.5 times its LZ4 size, and is still read
faster than from DuckDB's FSST (26 ms against 146).

## Where the bytes are scanned

A mapping that is verified once would avoid the copy, but [cache-read-path.md](cache-read-path.md) still holds: a write
to the file shows through after the check, and truncation is a SIGBUS in the middle of a kernel. A lease on the file
would announce other writers, but not a disk that returns other bytes when the kernel reads a dropped page again; locking
the pages against that is a memory tier by another name. So forms are scanned in the verified memory tier. The price,
when the hot set does not fit in it, is a read and a checksum of the whole column for each use. It hurts selective
queries most: 73 ms instead of 1.7 for a few hundred rows of a text column. Checksums for each zone would mend that, and
were not built. The dashboards' mix ran at half speed with half its hot set in memory. A third pair of runs, after
packing, gave 141 and 121 queries a second with and without enough memory; it used nearly three times the CPU per query of
a run a minute later, so it was probably disturbed.

## Byte-aligned on disk was a mistake

| Dashboards beside full scans, caches of 426 MB | They fill | Own cache | Peers | Store |
|---|--:|--:|--:|--:|
| Parquet chunks, before the kernels | 377 MB | 97.2% | 0 | 2.8% |
| Forms as in memory (a699211) | All of it | 75.3% | 19.8% | 4.9% |
| Forms bit-packed on disk (78561bd) | 344 MB | 85.6% | 12.7% | 1.7% |
| The same without stealing | 260 MB | 97.7% | 0 | 2.3% |

Keys and amounts have 17 to 24 useful bits in 32, so forms were 1.4 to 2.3 times their chunks, and a hot set that had
fitted no longer did. Since a disk read copies anyway, the disk can hold any encoding that is quick to undo. The packer
knows nothing of columns: it drops the bits that are zero in all 512 words of a block, with `pext` and `pdep`. That brought
the sales table from 316 MB to 207, below Parquet's 226, and reading from the page cache got no slower (253 ms against
270).

## When to convert

Converting costs 2 to 7 times a scan of the Parquet chunk, and 10 times for distinct text, counting the write to the disk.
I had guessed 1.5. A profile has the decoder, the passes for bounds and codes, and the kernel's work for fresh pages and
the file each taking a share, with no single culprit.

- **Always at first use** makes a one-off scan 3.6 times as dear (1,157 ms against 324 for every column of sales).
- **Always at second use** makes the second run of every query slow, even on an empty cache.
- **Chosen:** first use while the cache is under half full, and otherwise second use. A scan of ten times the cache then
  converts at most a twentieth of what it reads. This needs both readers in one scan, column by column.
- **Keeping the chunk as well** would double the disk for a hot column, to save one store read when it is next asked for
  in another type. It is dropped.

## The fixed cost of a unit

With kernels, a query for one store spent 30 to 40 µs a unit in the scanner, nearly all of its time: names built and
hashed for each column in the prefetch, at the start and at the read, and filters copied for each unit. A parsed footer
now has weak pointers to its forms, and the cache hears of one use a second (f9e0f34). In a profile of the dashboards'
mix, planning units and opening forms are then about 2% of the samples.

## Cold queries

`bench.elasticity --runs cold` empties the caches before each query. The store's own time is modelled: the slowest footer,
then the slowest chunk, all sent at once, plus the bytes at its measured rate. Medians of three, seed 1:

| Times the store's own | hourly | region | products | trend | margin | customers | brands | stores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before (e674112) | 1.93 | 1.58 | 1.88 | 1.21 | 2.25 | 1.69 | 1.20 | 2.43 |
| After (f9e0f34, with the kernels) | 1.45 | 1.38 | 1.24 | 1.12 | 1.41 | 1.25 | 0.92 | 1.60 |

Three things changed together. The fact table's reads had waited for the joins to be built, which made four round trips
of two. A prefetch past 64 fetches was dropped, so that chunk later cost a round trip of its own; now it waits its turn.
And the window grew from 32 row groups to 128, which is safe because it is also bounded in unread bytes. That bound cured
another ill: two full scans of 4.3 GB through small caches had read 14 GB from the store, and now read 8.6.

A ratio can be under 1 because slow reads are hedged, and the model's are not. The largest query still misses the aim of
1.5. It converts 1,300 chunks as it goes, about a second of CPU by the figures above, which is the likely cause but was not
profiled. Writing forms to the disk on another thread, and merging adjacent chunks into one request, were not tried.

## Traps

- Columns are opened only when a row needs them. One that was prefetched and never opened stayed cold, was left behind by
  a handover, and was fetched again by every query. Planning to read it now counts as a use.
- Kernels keep what they build from a joined table, so its files looked cold too. Handover now takes them at any heat.
- Flattening a constant NULL vector to more than 2,048 rows overruns its validity mask. The test of every type found it.
