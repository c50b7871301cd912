# Where a worker's time goes

## The problem

At 200 million retail lines, with the set-up and writes, the worker's process took 9.4 ms a query, and `sys.queries` explained 6.0.
We guessed that the rest was upkeep, or the packed cache being decoded again and again. **Both guesses were mostly wrong.** Unpacking was
about 1% of the worker, so LZ4 was not tried. A scan's recorded time left out uniting and sending its groups (15%, now counted),
opening its fragment, and the queue.

What stood out in the profile was the queue's lock, at 13%, and the system clearing pages, at 9 to 15%. The profile of 33e4b469, which
took 7.8 ms, was not taken, so what had been added since is not known.

## Runs

Each is one closed loop of 24 clients on 12 cores, after 60 s, under a profiler. The other cores were overloaded. Two answers of each
were computed anew, and agreed.

| Build | Seed | Seconds | Queries/s | Cores | Worker, ms | Coordinator, ms |
|---|--:|--:|--:|--:|--:|--:|
| dff1fc2b | 1 | 60 | 624 | 8.4 | 9.40 | 3.72 |
| With the first five changes below, and a nursery | 1 | 60 | 641 | 7.9 | 8.14 | 3.85 |
| 0602c902: those five, and no convoy on the queue's lock | 1 | 60 | 1,122 | 10.9 | 6.24 | 3.19 |
| With the rest, but recent blocks only half of the time | 2 | 120 | 1,190 | 11.0 | 5.89 | 3.16 |

A higher rate itself lowers the figure: upkeep is shared among more queries, and repeated texts rose from 6% to 12%. The last row also
has a changed product in two minutes, not in one, so it shows no gain over the third.

**Upkeep took 0.69 cores in the last run, or 6% of the 12,** by `varve_upkeep_cpu_microseconds_total`. That leaves out compaction, and
the coordinator's threads that sort and encode cells.

## Each change by itself

Single queries ran on the last 13 files of those lines, warm, in turns. Their figures are the worker's ms. The first two rounds had the
first five changes at once, so each query is listed under the one that its profile points to.

| Change | Measured by | Before | After |
|---|---|---|---|
| A busy node gives back a 64th of its unneeded pages each second, not half | Clearing pages, of the worker's profile | 9.4%, 15.2% | 1.3% |
| A row's sums are added as one vector | A loop over four columns and 17 to 50,000 groups, ns a row | 1.2 to 2.5 | 0.6 to 1.4 |
| | An area's top products | 17.3, 22.2 | 14.1, 17.7 |
| A merge starts states as zeros, and reads them in place | Visits of each customer | 507, 786 | 455, 578 |
| A quantile's lists are prefetched | Medians by brand and week | 307, 322 | 223, 286 |
| A thread remembers its last footer | Not measured alone | | |
| [Recent blocks](allocator.md#later) | Allocating, of the worker's profile, switched every 2 s | 10.0% | 7.5% |
| | Of the coordinator's | 12.4% | 11.2% |
| Bounds prove that keys are in a look-up's array | An area's brands | 12.4, 12.4, 11.7 | 12.3, 10.8, 10.1 |
| Also, an unchanged extreme is not stored | An area's prices | 19.6, 17.0, 16.5 | 17.5, 16.2, 15.6 |

The last two are within the machine's drift. Kept pages cost memory, within the node's limit: the peak of all nodes rose from 12.6 GB to
13.5 or more.

## What is left

| Of the last run's 5.9 ms | Share |
|---|--:|
| Vector loops | 27% |
| The other kernels: groups, sets, sorts | 15% |
| Finding row groups and their columns | 10% |
| The allocator | 10% |
| The system | 10% |
| DuckDB: plans, types, merges | 8% |
| The queue and locks | 5% |
| The cache, with converting and packing | 3% |
| Copying, sending and the rest | 12% |

So with the same rows and kernels the floor is 2.5 ms, and no single function of the rest is over 6%. An area's top products take 6 ns a row,
where their loops alone add up to about 2.5. Ad hoc queries make 1.2 ms. Half of that is one shape with a group for each customer, and
over half of its time goes to a second stage that merges groups which are already whole.

| Option | Verdict |
|---|---|
| The coordinator's nursery for a worker's turns | No gain in single queries, and survivors took 16 MB of its 64 each minute |
| Gather instructions for look-ups | 0.8 ns a row, against 0.4 for plain loads |
| Loading eight groups' addresses first | A tenth faster for few groups, and a quarter slower for many |
| A moved product's classes as a region | Not built. Its summaries are mended in 35 s, during which tiles cost about half as much again |

Masked scans, sorting and building were not worked on.
