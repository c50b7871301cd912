# The retail portal with derived files

All runs are `python -m bench retail` at 200 million lines, with its writes, on 12 cores of an idle machine with 32. The store and
the cache were in a memory file system. "Set-up" is `bench/retail/setup.sql`. It ran once, and each run then began by restoring the
version after it, which is also the one that audits read.

## First runs, on d134f7dc

That commit had every mechanism, but [rested too much](idle-cores.md#once-tiles-read-few-rows), kept
[useless partials](skimmed-scans.md), [reordered sorted files](reordering-sorted-tables.md), and had bugs 980, 1024 and 1061. Each row is one run.

| Run | Queries/s | Cores busy | Worker, ms | Coordinator, ms | Tiles' worst p99, s | Analysts' p99, s | Refused |
|---|--:|--:|--:|--:|--:|--:|--:|
| Set-up, closed loop, 50 s after 90 | 313.8 | 9.2 | 21.05 | 7.31 | 4.04 | 18.8 | |
| Set-up, 500 a second | 447.1 | 9.7 | 14.72 | 6.42 | 1.36 | 33 | 2,992 |

The 60 answers that were computed anew agreed. Loading took 104 s and the set-up 262, on 28 cores. The table had 6.84 GB, its copy 2.96
and its summaries 0.64, which is 53% more.

**Without set-up, no rate is known:** after 700 s of traffic, a time limit ended the run before its report and its check. Varve had chosen the
same order for the table, 14 summaries of 113 MB, and a copy of 746 MB. By `sys.queries`, the mean query then took 30.6 ms of CPU, against
15.5 with the set-up. Suppliers made 12.6 of those, so the copy was probably unfinished.

## A wrong guess

Each part had been measured on 10 to 30 million lines, mostly with reuse off and without writes. Their first run together at 200
million, cold and on a crowded machine, gave 35 queries a second. What cost most lay between the parts.
