# The cache's order of rows, on a table that has its own

## The problem

A worker [sorts hot row groups](row-order.md) by the keys that queries filter on. On the retail table, [sorted by week and
store](periods.md), its cache was full at 12 GB and at 20, although the table has 7. Tiles went on reading the store. The
guess was that a form in another order replaces the one in the file's order, which a summary's regions still need.

## Figures

200 million lines with the set-up and the writes, in a closed loop on 12 cores of a machine with a load average of 80 to 100.
These are single runs, whose caches began differently, and [another change](skimmed-scans.md) lies between them.

| | Tiles a second, in the last stretches of 10 s | Worker's ms for a store, an area, the chain | Cache |
|---|---|---|--:|
| Reordering, after 40 s on a full cache | 359 to 552 | 2.5, 14, 51 | Full |
| The same again, after 50 s | 89 to 348 | 4.3, 26, 56 | Full |
| **None**, after 110 s from an empty cache | 495 to 681 | 2.1, 12, 51 | 10 GB |

## The decision

A table with a period is read in its files' order. A second order is a sorted copy's job.

The cost is unmeasured: a table that gets its period unasked loses the cache's order at once, before its files are sorted and a
copy is built. The older dashboards would show it.

## What that run left

- From an empty cache, the tiles' p99 took 80 s to stay under 1 s. The worker made 94,000 reads, of 78 KB on average.
- A tile of 860 ms of CPU took 35 s without resting. That fits a saturated worker's turns: an old scan gets 25 ms a second.
