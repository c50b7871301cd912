# From 145 to nearly 300 queries a second on 32 hosts

[The first round](separate-hosts.md) has the instrument and the hosts. Here up to 7 of the 32 lost 15 to 40% of their time
to neighbours, and up to 200 virtual machines ran at once, so differences under 5% mean nothing.

## The roofline

Each shape alone, in a closed loop, at the start. *Whole* is 64 cores over the rate, so it includes the network and idling.

| ms a query | hourly | trend | brands | products | margin | region | distinct | top stores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Workers' CPU | 10 | 18 | 55 | 102 | 162 | 227 | 850 | about 950 |
| Whole | 25 | 40 | 110 | 148 | 210 | 320 | 1,880 | about 1,150 |

Top stores is what the mix leaves. 300 a second with slack allows about 1,350 in all. A plain TCP stream cost its two hosts
21 to 26 ms a megabyte in writes of 256 KB, and 30 to 40 in writes of 64 KB. So the 25 MB of a distinct count cost as much to
move as to compute. Encryption was 1% of the hosts, and fresh pages 3%.

## Each step

Closed loop, 12 to 30 s each. Only the rows in italics are scheduling or links.

| Build | Queries a second | Workers' CPU, ms |
|---|--:|--:|
| The start | 140, 145 | 290 |
| *Full packets, and slices three times as large when busy* (distinct counts alone: 34 to 43) | 161 | 283 |
| [Rows ordered by a joined table](joined-order.md) | 193 | 214 |
| Further kernels, and a cheaper look ahead | 228, 234 | 192 |
| *The same with slices as before; six times as large* | 207, 217; 243, 249 | 205; 189 |
| Groups kept in memory, and Rice codes for sets | 218 to 230 | 192 |
| *Wake no spare thread that may not begin a turn* | 274, 274, 280 | 162 |
| Prefetching gathers, and uniform batches | 279, 279, 300; other hosts 302 | 147 |

Full packets (`TCP_CORK` around a flush) were not measured by themselves. Slices twelve times as large gave 187: one worker
then reads a whole shuffle. Fivefold is shipped.

**The largest step hid another's gain.** Keeping groups saved a quarter of the distinct count's CPU on one machine, and nothing
here. It also asked for a further thread after every row group. Only between hosts do spare threads exist, and one woke each
time to find that it might not begin: 16,000 switches a second. The profile showed just `futex`; `/proc/*/task/*/status`
showed the count.

| Tried, and dropped | Result |
|---|---|
| Giving each of a few partitions to the least loaded of four workers | 228 and 234 against 239 and 187 without |
| Twice as many statements at once | 200 against 230, and p99 1.8 s against 1.1 |
| Fewer workers for each query, by preferring holders that are asked anyway | Not built: about 1% by the fixed cost of 0.7 to 1.7 ms a worker |

## Small queries

Four coordinators served 2.3 times one, with two thirds of the latency in admission. Two files of 16 row groups counted as
half of 64 threads, though they reach two workers. A light scan is now no wider than its files.

## Files issued again without a fault

Scans of 100,000 files on 512 workers repeated up to 8% of them, and took 0.85 s against 0.55 with stealing off, which repeated
none. So they were hedges. I guessed twice that the hedge's clock started too early, and made it start at a worker's first news
and at each further unit; 2% remained. A profile of the *coordinator* then showed its loop weighing the same fruitless thefts
every 5 ms, so that heartbeats waited unread. With a pause after each, 15 scans in a row repeated nothing, in 0.5 to 1.1 s.

A cold scan of those files failed twice with `57P03`: 512 workers may open 65,000 connections, and the stand-in store had 8,000
descriptors. 100 cold workers got 25 MB/s from it, where six files at a time got 110. Reads do not back off. That is open.

## Growth

| Guess | Evidence |
|---|---|
| Newcomers lack CPU, or fault pages in | No: they were half idle |
| **The old owners pay for the transfer** | Yes: 10 GB moved for a third of 14 GB, unpacked, at 12 ms a megabyte on each side |
| **Newcomers lack some entries** | Yes, and still. A miss fetches whole columns in the file's order, which a worker that inherited sorted forms has to get from the store |

Now columns travel packed, in lulls, and into memory; entries that were only restored or standbys stay behind (5 GB moved);
and old owners keep serving as copies. These were measured together: at 70% of what 21 hosts serve, the worst 10 s went from
5.2 s with refusals to 1.2 s in a first run, and to between 1.2 and 2.1 s in the last six.

- My first rule also left behind what had under eight uses. That is the oldest days of a window, and the misses cost 3.1 s.
- A hedge of a dashboard fetched from the slow worker, and a newcomer's first batch made dashboards look worth fetching.
  Hedges now go to copies and standbys, and a light shape is judged by its cheapest batch. Neither was measured by itself.
- **A paused host hurt when it came back**, not when it stopped. Its replacement, still warming, was told to leave, and a
  leaving worker counts as an owner. That gave 3.1 s and 289 refusals; the same nine faults after the cure refused nothing.
- A spare host whose program had been replaced claimed a worker and could never start it. That cost one whole run.

**What is left.** From 64 to 96 hosts, newcomers missed 50 to 100 MB a second for 8 s, mostly of seldom-asked days and columns.
Nearly every wide query waits for one of them, and admission runs 48 widths however large the warehouse is, so the queue
overflows. Untried: asking a peer for its order with the first miss, and a depth that goes on growing with the warehouse.

## The last runs

All at *Count a sum's skipped rows in the line of its group*, with the scheduling fixes above as they came. Lists are p99 in ms
for each 10 s, with refusals in brackets.

| Run | Result |
|---|---|
| 250 a second for ten minutes | p99 628, the worst window 879; busiest host 1.15 |
| 275 a second for ten minutes | p99 750, the worst window 977; 33 of 165,000 refused; busiest host 1.07. 300 was not tried, since it is the highest rate |
| 4 hosts; 64 | 46.3, 47.2, 45.2, at 120 ms of CPU; 475, at 161 |
| 205 a second; paused, cut off and lost, three times, 20 s apart; before the cure | 451 462 543 461 393 1422 541 3141(289) 316 324 331 2179 544 1498 323 572 458 929 411 390 574 |
| After it | 424 903 844 463 504 432 553 **1642** 766 479 529 566 807 426 451 444 653 550 559 431 479. The slow one follows the first loss |
| 130 a second; to 21 at 10, 95 and 180 s, to 32 at 50, 135 and 220 s | 300 421 622 481 465 1219 1803 476 1773 1179 370 311 283 333 1310 377 422 715 450 333 345 468 777 2092 417 1307 |
| Again on the last build; to 21 at 10, 70 and 130 s, to 32 at 35, 95 and 155 s | 316 1416 1524 555 1627 936 337 1284 280 856 1953 396 331 470 339 698 1186 948 387 241 |
| 350 a second; to 96 at 10, 75 and 140 s, to 64 at 45 and 110 s | 359 1260(111) 446 319 380 339 319 2326(329) 1145(142) 388 240 411 313 355 1705(461) 765 473 |
| 200, then 870 for a minute, then 200 | 355 2547(4943), five of 1,120-1,156 with two thirds refused, 858(39) 420 365 |
| 200 a second, with the coordinators' packets delayed by 8 ms | 2375 1293 480, and 434 of 6,000 failed. These are from `sys.queries`: the run was cut off before it checked its answers. It came straight after the small queries; the cause is unknown |
| One store's day, through one coordinator and four | 1,314 and 4,713; 1,465 and 5,111; on an earlier build 1,449 and 4,812 |
| 4 hosts of 850 MB, without a page cache | 11.2, 9.7, 9.3, 9.4, 9.0. Each read 0.7 to 1 GB/s at 55% CPU, and a query took 355 ms of it |
| 512 workers on 71 hosts, 55 killed every 8 s | 44 scans of 10,000 files in 0.4 to 1.0 s and 21 of 100,000 in 0.6 to 1.8 s, all exact |
| `bench.hosts.bulk_load`, 200 million rows | 4 workers 51.9, 46.2, 44.0 s; 16 workers 23.2, 22.7, 31.2 s. The store's one link carried 9 GB each time |
| The first 10 to 20 s after restarting every worker, under load | 3 to 10 s, with refusals: caches come back on disk only |

## Shaped links

One 8-core machine, turns of 8 s. *Uneven* is `--workers 6 --last-days 2 --rows 240000000`: two hot files. *Saturated* is
`--workers 12 --rows 100000000`.

| Mbit/s | Uneven: defaults | Stealing off | Saturated: defaults | Stealing off |
|--:|---|---|---|---|
| 300 | 564, 593, 628 | 482, 435, 460 | 211, 222, 210 | 224, 214, 212 |
| 1,000 | 572, 676, 642 | 440, 465, 403 | 252, 262, 318 | 232, 237, 238 |
| 10,000 | 608, 584, 641 | 429, 424, 426 | 237, 189, 206 | 167, 188, 182 |

The means are 1.29, 1.44 and 1.43 times, and 0.99, 1.18 and 1.18. An earlier build gave 1.39 and 1.02 at 300 Mbit/s.
