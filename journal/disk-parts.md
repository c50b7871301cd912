# Reading parts from the disk, and a disk that is too small

**Problem.** With a quarter of the hot set in memory, hosts served 42% of the rate in memory, bound by CPU. The method is that
of [joined-order.md](joined-order.md), with the tier held at 100 MB of about 400 and no page cache, by temporary switches.

## Where the CPU went

The system took more than the kernels did. Parts went through the page cache, in three requests each. Whole columns were
read by 16 threads, with two switches for each. And a scan's first 128 row groups were read ahead before its joins had said
which rows they leave, so in whole.

| Step, each on top of the last | CPU, ms a query | The system, beside the kernels | Read, MB a query |
|---|---|--:|--:|
| In memory | 6.6, 6.4, 7.0 | 0.12 | 0 |
| Before | 14.5, 12.8, 14.8 | 1.37 | 9.5 |
| Asynchronous reads, heads in memory, joins first, the checksum in AVX2 | 9.4, 10.0, 8.4 | 0.65 | 3.0 |
| Small entries are not evicted for large ones | 7.9, 7.5, 6.4 | 0.55 | 3.2 |
| A key that the aggregate reads is read ahead from the start | 7.7, 8.1, 7.9 | 0.39 | 3.2 |

The four changes of the first step were not measured apart. A *head* is an entry's table of blocks with its zones, under 1%
of it. With that in memory, a part is one request whose place is known ahead. Heads and lists of buckets were at first
evicted by the columns that pass through the tier, and each then cost a request that nothing had read ahead.

I chose `io_submit` over `io_uring`, which containers often forbid. Blocks of 4 KB, and unpacking only the rows that may
pass, would have saved about 3% by the profile, and were not built.

Later, faster kernels brought the mix in memory to 3.5 ms. From the disk it then took 5.2 to 6.9 and read 5.4 MB with category
first, and 6.0 to 6.8 and 4.0 MB with region first. I did not find why that is more than the 3.2 MB above. **On two cores it is 55 to
60% of the rate in memory**, and about 80% of what a disk of 2.2 GB/s allows for 5.4 MB. Both are computed from CPU time: this
machine's disk was shared, and gave 140 to 220 queries a second.

Held to AVX2 it was 9.2 ms, or 53% of the disk's. That led to unpacking four-byte codes in AVX2: 16 KB take 0.6 µs, against 2.1
with `pdep` and 0.34 with AVX-512. It is used on both kinds of processor, so that tests reach it. The mix was not measured again under AVX2.

## A disk that is too small

The hot set is about 260 MB on disk, and the store takes 27 ms.

| Disk, MB | 400 | 250 | 190 | 130 | 65 |
|---|--:|--:|--:|--:|--:|
| CPU, ms a query, writing every miss | 9.5 | 11.6 | | 90 | |
| Writing one in 16 | | | 20 | 37 | 86 (still warming) |
| Queries a second, before and after | 130 | 110 | 29 | 7, 13 | 3 |

Each miss had made two files and evicted an entry before its next use. Sampling starts only when an entry that was evicted
hot is missed, so a new hot set still replaces an old one at full speed. CPU now grows about with the share of misses. The
rate still falls faster, since three clients wait for the store with 4 MB read ahead, and a miss costs far more than a sorted
hit whatever is done.
