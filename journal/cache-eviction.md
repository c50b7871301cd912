# What the cache evicts

**Problem.** Analysts scan tables that are far larger than the caches, while dashboards need their hot set to stay. The aim
is a dashboard hit rate above 95% with full scans of a table ten times the cache running beside them.

`bench/micro/cache_policy.cpp` (commit 8a8b160) replays this through the shipped code and through LRU. It is synthetic:
equal chunks, a cache of 10,000, a Zipf (0.7) hot set of 7,000 that gains a new chunk every 200 reads, and a cyclic scan of
100,000. The new chunks cap the hit rate at 99.5%.

| Scan reads per dashboard read | LRU | S3-FIFO |
|---|---|---|
| 0 | 99.5% | 99.5% |
| 1 | 70.3% | 99.5% |
| 4 | 47.1% | 97.0% |

**Chosen:** S3-FIFO (a probation queue, a main queue with second chances, and ghosts of what failed probation). Besides the
hit rate, a hit changes only a counter, which lets readers share the lock. ARC and W-TinyLFU were not built; both reorder a
list on every hit. A hint from the planner ("this is a big scan") was not built either: it cannot tell the first run of a
new dashboard from a one-off.

Three details keep the policy honest:

- **Prefetch, then read, is one use.** Otherwise every scanned chunk would look reused and pass probation.
- **Peers' reads do not count.** A chunk that is being handed to a new owner is about to go cold here.
- **After a restart every entry is in the main queue.** Heat is not saved, and on probation the whole old hot set would
  fall to the first scan.

Known weakness: a chunk that is read twice in quick succession, by two concurrent full scans for example, passes probation.
It then displaces only entries that have used up their second chances, but that case was not measured.
