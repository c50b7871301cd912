# Measuring on separate hosts

## The problem

0.1.0 was only ever measured on one machine, where links are free. On 32 hosts its defaults served a ninth of what
`work_stealing = off` did. `bench/hosts` was built first, and every change below came from one of its columns.

## The instrument

| Choice | Why |
|---|---|
| Coordinators make the rows, by `INSERT ... SELECT` from the seed | No files to copy. With a temporary coordinator on each worker's host, a billion rows took 102 s |
| Three days to a statement | One day made a file of 105 MB and one of 66. Three make five of 106 and one of 23: 240 files, 22.1 GB |
| The oracle keeps sums by day in NumPy, and a bit mask of days for each customer | Plain DuckDB needs a core-second for an answer at this size. The sums take 4 minutes once, and check every answer |
| Bytes are counted by service inside the link | A new service shows up without further work |
| 1.5 clients a thread | With 2, refused clients asked again at once, 10,000 times in 10 s, and skewed the mix |

The hosts were virtual machines of 2 cores and 8 GB, with round trips of 3 ms. Their traffic goes through tunnels on their
own cores, and their processors differ by up to a factor of 2. Under full load, one of them gave the worker 133% of a core
and the tunnel 17%, and lost 9% of its time to its neighbours. The same build varied by a quarter within minutes.
Disks read 2.2 GB/s, and a coordinator received at most 190 MB/s.

## Rooflines, for 300 queries a second on 32 hosts

| Resource | Allows, for a query | 0.1.0 took | Now |
|---|--:|--:|--:|
| Workers' CPU, all 64 cores; the 40 that workers really got | 213 ms; 134 ms | 311 ms | 285 ms |
| Coordinators' CPU, 16 cores | 53 ms | 39 ms | 11 ms |
| Coordinators' links | 2.5 MB | 6.6 MB | 0.15 MB |
| Workers' links, at about 100 MB/s | 10 MB | 6.6 MB | 3.5 MB |

So the first row said from the start that scheduling alone could not reach 300. The kernels' gains were largely used up by the
distinct count's merge, which moved from the coordinators to the workers. *Top stores* still takes half of the CPU: 750 million
rows at 1.8 ns. Sorting cached rows by a joined table's column would turn that into runs. It was not tried.

## Each step, on 32 hosts

Closed loop, one run of 20 to 40 s each. The first three had 128 clients, and the others 32 to 96.

| Build | Queries a second | Busiest host, of the mean | What bound it |
|---|--:|--:|---|
| 0.1.0 | 7.5 | 1.57 | Stealing: 2 s of CPU and 170 MB moved for a query |
| 0.1.0, stealing off | 66 | 2.25 | The busiest host, and admission |
| *Steal only when measured rates say that it pays* | 75; 80 with stealing off | 2.23 | The same |
| *Test that no answer or write notices a reordered row group* | 71 | 2.21 | The same |
| Copies of hot files, and *Admit a statement by what its shape's rows have cost*; no distinct counts | 164 | 1.10 | 16 statements at a time |
| *Run more short statements at once on a large warehouse*; no distinct counts | 190 | 1.06 | CPU |
| Groups merged among workers; only distinct counts | 31 | 1.17 | Threads that wait: 2,065 ms held, 840 computed (a development build) |
| *Lend a core to a spare thread while a partition waits for its slices*; all shapes | 142, 145, 153; other hosts 149 | 1.06-1.10 | CPU |

On 4 hosts, 0.1.0 served 3.2, and 11.4 with stealing off. Small queries through one and four of its coordinators: 1,390 and 2,150.

**My wrong guess.** At 75 a second I blamed the coordinators' links, which carried 100 MB/s each. They later carried 190.
The report had no column for the time in the queue, and that showed the cause: both 90-day shapes had more than 8 million rows a
thread, so they were *long*, ran four at a time and could use no copies. *Top brands* waited 1.9 s to work for 0.1 s. A higher
limit in rows would have let analysts' scans in with the dashboards on small warehouses, so rows are weighed by what their shape
has cost. The estimate falls at once and rises slowly, because a scan that is judged long runs at low priority, and would
otherwise look dear for ever. A development build with copies but without this served 106 a second.

**Not measured by itself:** the spare threads. By the thread times above, the mix would have been bound at about 125 a second
without them. With them the hosts were 4% idle. More threads for every scan would do the same, but cost the one-machine
benchmark its caches; fetching before taking a thread needs the queue to know of partitions' inputs.

## The last build's runs

All at *Lend a core to a spare thread...* as first built, on *Look a side up only if it fits the warehouse's smallest worker*.
Three warehouses ran at once, on hosts of their own. The second and third shared four coordinators. The lists are p99 in ms for
each 10 s, with refusals in brackets.

| Run | Result |
|---|---|
| 110 a second for 10 minutes | p99 802. Five of the 60 windows were over 1 s, the worst 1,229 |
| 100 a second; a host paused for 12 s, one cut off for 12 s, one lost | 511 **1376** 595 473 600 485 484 369 425 554 415 392. The slow one is at the pause, as far as the clocks tell |
| The same three faults, twice, 30 s apart | 432 678 787 543 521 656 706 748 597 642 637 453 502 526 599 980 684 630 451 |
| 100 a second; to 21 at 15 s, to 32 at 75 s | 369 757 5034(100) 2736(139) 2005 2413(96) 1805(10) 1937(1) 5946(364) 1246 883 598 684 628 429 |
| 70 a second; to 21 at 10 s, to 32 at 60 s | 349 1136 650 1120 652 727 4666(67) 2842 575 540 429 415 |
| 177 a second on 64; to 96 at 20 s | 480 492 1773 464 340 431 311 271 336 309 |
| 100, then 440 for a minute, then 100 | 515 552, six of 3,376-4,128 with two thirds refused, 1199(83) 495 547 664 |
| 300 a second on 96 hosts for 4 minutes | p99 511, the worst window 674; 316 ms of CPU a query; busiest host 1.11 |
| 100 a second on 31 hosts, through two coordinators whose packets were delayed by 7 ms | 1532 692 755 702 687 493 |
| One store's day, through one coordinator and four, 10 s each | 1,691 and 4,225 a second; with four, half of the latency was admission's queue |
| 64 hosts, 15 s | 253 a second |
| 4 hosts | 17.8, 17.6, 19.2 a second |
| The same with 850 MB for 3.4 GB of hot data, and the page cache taken away | 7.4, 7.3, 8.0. One host read 1 GB/s; CPU rose from 270 to 645 ms a query |

21 hosts have two thirds of the capacity of 32, so 70% of that overloads them whatever the handover does. But **growth hurts even
at a rate that 21 can serve**. That is open: I did not find the cause. The transfers use the senders' cores, which are
already the bottleneck, and a newcomer's memory is touched for the first time, which is slow on these machines.

Reading from disk is bound by CPU, not by the disk: at about 0.5 GB a query the disks would allow 17 a second.

## Shaped links

On one 8-core machine, 6 workers, 60 million rows, turns of 7 s. Workers keep their copies and standbys through the other's turn.

| Mbit/s | Defaults | Stealing off | Only the shapes of 1 to 7 days: defaults | Stealing off |
|--:|---|---|---|---|
| 300 | 207, 213, 192 | 227, 173, 196 | 227, 237, 206 | 209, 254, 186 |
| 1,000 | 228, 298, 249 | 220, 230, 242 | 208, 160, 152 | 136, 144, 142 |
| 10,000 | 293, 194, 163 | 242, 189, 99 | 183, 191, 229 | 178, 183, 214 |

The defaults won 15 of 18 turns and every mean, but single turns are noise. The short shapes were meant to make ownership
uneven, and did not: the busiest worker had 1.1 to 1.3 times the mean, and workers were half idle. At 100 million rows on 8
workers and 300 Mbit/s, 0.1.0 gave 34 against 207.

## 512 workers

On 64 hosts, at *Run more short statements at once on a large warehouse*. Slowed scans ran back to back, and 51 workers were
killed three times in each series. All 111 scans of 10,000 files were exact, in 0.5 to 1.0 s, and so were the first 65 of 100,000,
with a median of 0.9 s and up to 3.5 s at a kill. Two things are unexplained. One scan of 100,000 files took 22 s before any
kill. And most of those scans issued 0.2 to 9% of their files again with no fault, perhaps because eight workers on two
cores look slow.

## A coordinator that is cut off

It kept each statement for 10 s. Failing early whenever no majority answers would also fail queries through a restart of all
replicas, where waiting is best. So only *silence* on an open link counts, and it is counted in ticks, so that a paused coordinator
does not blame the replicas. A test failed once because the error reached the session before the flag that closes the connection.

## Deleting a million files

The command named each file, and every node parsed it before the next read: p99 145 ms. As runs of IDs it is 8.7 ms, and the
slowest read 34 ms. 35,000 scattered files still cost 88 ms, for the 3,500 segments that are rewritten.

## The hour's storm

One 8-core machine, at *Count the log's objects in the soak*, so before copies, standbys and the new shuffles. The first trial
seemed to leak 55 MB a minute on coordinators, but its bounds were simply too high to be reached. With 1 GB, they level off.

| Storm, of 49 | 1 | 11 | 21 | 31 | 41 | 49 |
|---|--:|--:|--:|--:|--:|--:|
| Two coordinators, MB | 144 | 455 | 496 | 508 | 521 | 542 |
| Eight workers, MB | 931 | 1,560 | 1,511 | 1,551 | 1,606 | 1,759 |
| Their descriptors | 1,216 | 1,838 | 1,851 | 1,989 | 1,890 | 1,983 |
| Three replicas, MB | 18 | 24 | 25 | 28 | 29 | 31 |
| Objects of the log | 104 | 238 | 170 | 145 | 124 | 149 |

The table itself grew by 3 million rows. In two earlier trials, the store kept up to 330 table files for 11 live ones: a pin keeps
the inputs of *every* later compaction, not only of those that touched its files. Since then, only a transaction that changes rows does.
