# Twenty billion retail lines

## The question

The target is 3,000 queries a second over 20 billion lines on 256 cores, and that size had never run. Do 20 billion lines load and settle on
defaults, and how long does that take? Do 1,000 queries a second hold beside the writes, while the warehouse grows from 64 to 96 workers and back, and loses a
host? If not, which rate does, and what stops the next? [Two billion lines on 32 cores](two-billion-on-defaults.md) suggested about 100.

One machine cannot say, since the store needs 1.4 TB at its peak. The smallest cluster that can has 97 hosts of 3 cores for workers, four of 8 for
coordinators, 88 of one core for the store, three of 2 for the replicas, and one of 8 for the clients. That is 425 cores, or about 570 core-hours in 80
minutes. The check needs about 90 more, which on those hosts would take 20 minutes, so 100 hosts of 8 cores took their place for it. The scripts were first tried on 16 hosts
with 32 cores, for six core-hours. That trial also asked [why newcomers pull so slowly](pulling-from-busy-peers.md). With [the faults](faults-on-real-hosts.md), all this took 690 core-hours.

## The answer

**The lines loaded and were sorted, but the choice of derived files had not settled after 25 minutes. With declared ones, no rate held, not even 20 a second.**

Each figure is from one run. The 64 workers and the coordinators had 224 cores. They were virtual machines whose processors differ, and whose slow network runs on their own cores.
A worker had 8 GB of memory and 16 GB of cache. The store was stand-ins with 27 ms and 0.5% errors. It gave 2 to 4 GB a second, at which its slowest hosts had no idle time.

## From the load on

The 96 workers made the lines in 416 s. Only half of that was work: all 610 transactions fitted side by side, and then committed in turn while the workers idled.

| Minute | Commit | What happened |
|--:|---|---|
| 1 | 60fdef5b | The order was chosen. With 24 clients and all writes, 1 to 5 queries a second were answered |
| 8 | | The sort's first pass had ended, at 45 million rows a second |
| 11 | c18581d5 with the new pull | We restarted, and sent no traffic for seven minutes. The second pass and two copies shared the store |
| 18 | | With 12 clients again, the choice dropped the copy by supplier, of which 155 GB were built, for one by department and supplier |
| 20 | | **We declared the copy by supplier,** which kept its parts |
| 23 | c832ff5c | The sort had ended, and we restarted |
| 25 | | The choice dropped every summary. **We stopped all traffic, and declared nine** |
| 30 | | The copy was whole |
| 40 | 8e35809d | Five summaries served. We had dropped the other four for lack of time, and restarted |

The table had 777 GB in 10,445 files, and the derived files 419 GB. Retention was 20 s until the sort had ended, and then 20 minutes.

| Seen | Cause | Since |
|---|---|---|
| The copy was dropped when it was two fifths built | It came out at 53% of the table, and the budget is half | a9d863ab keeps it |
| No summary was chosen beside the declared copy | That left no room, even for 12 MB | a9d863ab allows small ones |
| A summary's build pinned the unsorted table for minutes, twice, and the store was three quarters full | It began before the order was chosen, or after a restart | b982472e lets it wait |
| A summary with distinct baskets took 11 minutes, and three such were not done after 5 to 10 | Its proof had 2,400 slices, each a query on all workers. That took 4,200 CPU-seconds, and the cells 2,100 | db1a033c has 128 |
| After a restart, a third of the workers were still warming after 80 s | [They waited for the first ten](pulling-from-busy-peers.md#a-restart) | c832ff5c |
| One weighing of the choice took 65 s, on up to 7 cores of its coordinator | Not traced | |
| Standbys took 2.9 GB a second just after the load | They were of files that the sort was about to replace | |

**Only c832ff5c of those changes has run at this size.**

The five summaries were by day, store, channel and `is_voided`, with distinct baskets (44 million cells); by week and product (317 million); by week, store and department (21 million); by
day, category and the usual filters (4 million); and by week, subcategory and those (1 million). The last four took 1,200 to 4,200 CPU-seconds each.

We guessed wrong twice. Declaring the copy was meant to steady the choice, and switched it off. And we took a summary by brand for a small one. It had 196 million cells, took 12,600 CPU-seconds,
and held up the others until we dropped it. So **our declared set is poorer than a settled choice would be,** and the rates below are a lower bound of unknown distance.

## The runs

All were on 8e35809d and 64 workers, beside all writes, in this order. The caches began as the builds had left them.

| Loop | Seconds | Answers a second | Median, s | p99, s | Refused | Workers' CPU charged to a query, ms |
|---|--:|--:|--:|--:|--:|--:|
| 48 clients with a timeout of 30 s, just after the shrink from 96 | 100 | 28 | 0.62 | Over 30 | 20 timed out | 1,620 |
| The same again, which we ended at once | About 10 | 16 | 1.9 | | | |
| 96 clients, **without the chain's users or ad hoc queries** | 160 | 145 | 0.37 | 5.4 | 0 | 68 |
| 20 a second over 4,000 connections, with events | 600 | 18 | 2.2 | Refusals | 1,344, or 11% | 1,280 |

All answers were fresh. Of the last run, 516 were computed anew, 48 of them the chain's, and so were 120 of the third. **All were right.** Four more were too large to check, and the first two runs were not
checked in that way. The shares took 7 minutes, and merging them 90 s.

In the open loop, the tiles' p99 was over 11 s in every 10 s. Of its refusals, 999 were `53000` after second 480, 47 were for a full scratch disk, 13 for memory, and 285 were queries that the harness canceled at its end.
Every write committed. Corrections took a median of 4 s in the third run, and 18 s in the last. All summaries served after the first run, but three of the five lagged after the last.

| Event | What was measured |
|---|---|
| Growth to 96, from second 20 | It took 226 s, and 21 of the 32 were ready after 120 s. The newcomers got 255 GB from peers, which is 23% of the 1,099 GB that were cached |
| The store's reads meanwhile | 351 GB, or 1.6 GB a second, against 0.7 in the 20 s before |
| The way back, from second 400 | It took 58 s, and 67 GB were read from the store |
| A destroyed host, near second 500 | The queue had just begun to overflow, so its effect cannot be told apart |
| Scanned bytes from the own cache, peers and the store | 78%, 14% and 7%. Without the chain, 75%, 20% and 5% |

## Where the time goes, and the next bottleneck

The chain's queries are one in twenty, and took about nine tenths of the CPU. These are the open loop's, with those that failed.

| The chain's | Share of all CPU | Workers' CPU for each, s |
|---|--:|--:|
| Totals against last year, which count distinct baskets | 34% | 54, and 41 more on the coordinator |
| Ad hoc queries | 16% | 24 |
| Payments, which count them too | 10% | 76 |
| Totals, three in four from a summary | 10% | 13 |
| Top products, three in four from a summary | 10% | 26 |

In the open loop, a worker's host was 51% in Varve, 17% in the network and 26% idle. Varve's own profile was led by the kernel's switches (8%) and copies (6%), `memmove` (5%), reading shuffled rows (2%)
and hashing keys (2%). A coordinator's was led by merging partial sums in DuckDB's hash table (30%). Without the chain, a worker's host was 71% idle, and its profile flat. The coordinator's was then led by finding
the rows of the copy that a condition needs (16%) and `memcmp` (10%).

The next bottlenecks, worst first:

1. **A chain's query that no summary serves** reads billions of rows, shuffles them, and may fill a scratch disk. While dozens of them ran, small tiles took seconds, though a quarter of the cores idled. We take the links and the store for the limit.
2. **Small tiles wait for data, and not for cores.** Without the chain, a supplier's tile used 71 ms of CPU and took 790. It read 41 MB from peers and 11 from the store, and that did not fall in 160 s. The caches were full
   throughout, with 1.1 TB for 1.2 TB of files, of which some are cached twice. Whether larger caches cure it was not tried.
3. **Warming goes on under overload.** On 96 workers, 3.3 GB a second went between caches, of which standbys were 0.2. We take the rest for copies of busy groups and for misses, but did not trace it.
4. **Building takes tens of minutes,** so each wrong choice costs that much.

A catalog of millions of files with derived ones was not tried.
