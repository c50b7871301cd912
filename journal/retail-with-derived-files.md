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

## 33e4b469 against c63fb75

In turns, for 60 s after 60. Only 33e4b469 had the set-up. All 140 answers that were computed anew agreed, and every write committed.

| Commit | Seed | Queries/s | Cores busy | Worker, ms | Coordinator, ms | Tiles' worst p99, s | A correction's median, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| c63fb75, still filling its cache | 31 | 39.9 | 7.5 | 166.36 | 15.62 | 16.54 | 6.89 |
| 33e4b469 | 31 | 871.7 | 9.8 | 7.85 | 3.12 | 0.22 | 1.34 |
| c63fb75 | 32 | 48.9 | 6.7 | 124.36 | 12.54 | 15.84 | 2.24 |
| 33e4b469 | 32 | 915.1 | 10.1 | 7.83 | 2.98 | 0.22 | 1.20 |
| c63fb75 | 33 | 50.5 | 7.0 | 123.24 | 14.43 | 18.13 | 2.04 |
| 33e4b469 | 33 | 773.3 | 10.1 | 8.98 | 3.77 | 0.31 | 1.19 |
| 33e4b469, asked for 250 | 34 | 248.3 | 4.7 | 12.88 | 5.48 | 0.19 | 1.16 |

No higher open loop was tried. A small load's median rose from 0.30 s to 0.36.

Without set-up, one run of 60 s after 540 gave 145.6 a second, at 47.8 ms of the worker and 9.8 of the coordinator. The chosen copy covered
182 million rows, yet a supplier's totals still took 45 ms over the last minute. Another benchmark ran on other cores early in its warm-up.

What is left: two idle cores, and a coordinator at twice its goal. On a crowded machine, ad hoc queries made 2.0 ms of a mean of 8.7, and the
other queries of the chain and of areas 3.3.

**The older dashboards may have paid.** In one run each of `bench.overload.runaways --runs runaways --seconds 16`, the calm median was 23 ms
against c63fb75's 14, and the p99 beside runaways 355 ms against 168. The cause was not looked for.

## A wrong guess

Each part had been measured on 10 to 30 million lines, mostly with reuse off and without writes. Their first run together at 200
million, cold and on a crowded machine, gave 35 queries a second. What cost most lay between the parts.

## What the older workloads paid

c63fb75 and 7495b9b8 took three turns each on a machine of their own, whose host was busy during the first two. Both were on defaults, with
one worker on 12 cores and files in memory. The dashboards ran on one half of the machine, and the rest on the other. All answers were checked.

| | c63fb75 | 7495b9b8 |
|---|---|---|
| `bench dashboards` at 100 million rows, queries/s: three loops of 8 s a turn | 822, 1163, 1207; 948, 852, 983; 1161, 1161, 1366 | 866, 1021, 1297; 1381, 1334, 2268; 2324, 2235, 2501 |
| TPC-H at scale 10, s | 1.97, 1.38, 1.20 | 2.10, 1.77, 1.19 |
| Its CPU, s | 9.2, 8.6, 8.2 | 9.7, 9.2, 7.8 |
| A load of 50 million rows, s | timed out making its data, 9.7, 7.7 | 7.1, 9.3, 7.3 |
| A small insert's median, ms | not reached, 261, 264 | 261, 251, 273 |

So none has clearly lost. The dashboards gained from turn to turn, presumably as summaries were chosen and built. The slower calm
median of the runaways' workload came from a chosen summary with a measure for each of 700 constants.

## With the packed cache, refreshes and indexes

One run of 12044d05 with the set-up, for 60 s after 90, gave 632 a second. The machine's other cores were overloaded fourfold, and 8.5 of the
12 were busy. The worker took 9.4 ms a query and the coordinator 3.7, of which `sys.queries` accounts for only 7.5 together. The rest is
writes, upkeep, warming and dispatch, in unknown shares. Ad hoc queries made 1.6 ms, and top products 1.2. All 8 checked answers agreed.

## 8ad1ceff against c63fb75

On a machine of their own, retail ran on one half and `bench marketplace` on the other, with data seed 17. Time ran out before
c63fb75's third turn. Each retail run had 12 answers computed anew, and each marketplace run 44. All agreed.

| | Queries/s | Cores busy | Worker, ms | Coordinator, ms | Tiles' worst p99, s |
|---|---|---|---|---|---|
| Retail, c63fb75 | 34 (cold), 48 | 7.4, 6.9 | 190, 130 | 18, 13 | 19, 13 |
| Retail with the set-up | 658, 719, 712 | 8.3, 8.4, 8.6 | 9.3, 8.5, 8.9 | 3.0, 3.0, 3.0 | 0.56, 0.43, 0.44 |
| Retail without, asked for 700, after 600 s | 459; 35% refused | 7.5 | 12.1 | 4.0 | 4.65 |
| Marketplace, c63fb75 | 458, 204 | 10.3, 5.1 | 16.9, 20.3 | 5.2, 4.3 | 0.34, 0.05 |
| Marketplace, its first runs | 590, 634, 539 | 8.1, 8.1, 9.0 | 10.7, 10.1, 12.6 | 2.8, 2.5, 3.8 | 0.70, 0.67, 0.96 |

- **Retail with the set-up is below 33e4b469's 773 to 915,** and leaves more cores idle. The seed, the set-up and the neighbour
  differ too, so the cause is not known.
- **The unseen workload gained 1.3 times, not five,** after two minutes of traffic, and its p99 is worse. c63fb75's second run
  probably stalled.
- Without set-up, a third of the cores idled beside a full queue. Only 15 of 34 corrections and 11 of 23 dimension changes were
  acknowledged. 4a17a030, which lets probes pass admission, came after this commit.
