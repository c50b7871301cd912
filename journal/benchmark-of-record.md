# The benchmark of record, and release 0.4.0 on it

Every earlier headline came from one worker, and from SQL that Varve was tuned on. `python -m bench record` now runs three portals on
defaults, on eight workers and beside writes. [The manual](../docs/performance.md#method) has the method.

**The aim was three whole runs of each portal, and it was missed.** There is one whole, checked closed-loop run of `retail`, one of `marketplace`,
and none of `tools`. No rate is shown to hold with checked answers. [What went wrong](#what-went-wrong) says why.

## Commit 24e0f495

The size is 200 million lines on one virtual machine, with 32 AMD EPYC cores and 128 GB. Two portals ran at a time, each on 12 cores
and 4 for its clients. The files of `marketplace` were on a disk, and those of the others in memory. Each run had 40 answers computed anew, not the default 120.

| | `retail` | `marketplace` | `tools` |
|---|---|---|---|
| **Closed loop, answers a second** | **535** | **234** | No valid run |
| The same in runs that were stopped before their answers were checked | 558, 504 | 214 | |
| p50 / p99, ms | 35 / 180 | 66 / 791 | |
| CPU of a query, ms: workers + coordinator + rest | 18.2 + 3.2 + 0.3 | 42.4 + 7.8 + 0.5 | |
| With reuse off | 451 | 131 | |
| The rate that holds | 252 held for 300 s, unchecked; no higher one was tried | No valid trial | None, since a shape is refused |
| Shapes that are refused | 0 | 0 | 1 of 36 |
| Peak memory, GB | 12.8 | 13.1 | |
| Stored GB: tables + derived | 7.01 + 3.39 | 7.56 + 0.50 | 6.20 + 0.83 |
| Load, s | 123 | 103 | 51 |
| Rate in each minute of settling | 56 37 51 102 52 39 109 237 195 178 | 119 42 133 163 214 222 224 225 214 191 | 19 11 3 0 0 0 3 0 0 0, not valid |
| Chosen order | Weeks, by store; 146 files | Fortnights, by seller; 150 files | 14 and 28 days, by restaurant |
| Copies and summaries | 1 and 22 | 1 and 25 | 2 and 5 |
| Seed | 986025 | 281326 | |

`retail` gave 178 in its last minute of settling, and over 500 two minutes into each run. Presumably it was still building at the end of the
ten minutes; that was not traced. So its figure depends on where settling is cut.

The refused shape is Looker's sum over a one-to-many join, which needs numbers of over 38 digits. It does its work before it fails. At one query a second,
it was all of the slowest 1%, with 9 s of CPU each. On 20 million lines and three cores, `tools` gave 55 answers a second, with 120 answers checked. That shape then took 33% of the
queries' CPU, Cube's join on an order's UUID alone took 7%, and ad hoc queries took 6%.

| The dearest shapes of `retail` | Queries | CPU | Those of `marketplace` | Queries | CPU |
|---|--:|--:|---|--:|--:|
| Ad hoc | 0.9% | 18.6% | Top listings | 12.5% | 15.9% |
| Top products | 7.9% | 15.3% | Monthly trend | 2.9% | 9.6% |
| Totals against last year | 7.9% | 11.8% | Headline | 9.2% | 9.0% |
| Totals | 16.9% | 11.5% | Against the period before | 9.2% | 8.1% |
| Customers | 3.1% | 9.8% | Ad hoc | 1.0% | 6.8% |

## Where the time goes

These are the two whole closed loops above, on 200 million lines and one machine. A query is the unit of work, so the table gives typical and slow queries
in place of the machines' finishing times.

| | `retail` | `marketplace` | `tools` |
|---|--:|--:|--:|
| CPU of a query, measured, ms | 21.7 | 50.7 | |
| Rows that the mean query selects | 3,560,000 | 640,000 | 270,000 |
| **The limit if each query reads its rows,** ms | 4.7 | 0.9 | 0.4 |
| That limit in queries a second, on 12 cores | 2,500 | 13,000 | 28,000 |
| Measured CPU over that limit | 4.6 times | 56 times | |
| The limit if only ad hoc queries read rows, ms | 0.12 | 0.13 | 0.11 |
| Cores computing | 85% | 86% | |
| Cores in the kernel, which includes all sending | 12% | 14% | |
| Cores waiting for the disk | 0% | 0% | |
| Cores idle | 3% | 1% | |
| Workers' CPU that is charged to no query | 59% | 45% | |
| Typical query: ms taken, of workers' CPU, of the coordinator's | 33, 3.7, 1.7 | 68, 10.4, 1.6 | |
| Slowest 1%: the same | 268, 215, 3.6 | 1,605, 395, 3.3 | |
| Files of the typical query, and of the slowest | 20, 40 | 25, 67 | |
| Time in the admission queue of both, ms | 0 | 0 | |
| MB from the store, for the slowest | 0.17 | 0 | |

**How the limits were counted.** A query needs three ends of an exchange over loopback, of 25 µs each, and 1.3 ns for each row that it selects. Those costs are
from earlier microbenchmarks of loopback and of two sums by a key, and were not measured again. The rows are those that enter a query's lowest aggregate or sort
in DuckDB's profile. They were counted for 4,000 to 6,000 queries over every 199th basket, item or order, and scaled up. Rare wide queries decide the means: four samples of `tools` gave 150,000 to 550,000.
The first limit assumes a perfect order for every filter. The second assumes that a summary answers every tile for nothing, so it is a bound and no target. Neither counts writes.

**How the time was measured.** The cores' states are the kernel's counters for Varve's 12 cores. The queries' figures are means over the coordinator's last 10,000
statements, of which the typical ones are the middle fifth by time. The CPU that is charged to no query is what the workers' processes used, less what those statements account for.

**The machines were busy, so each must be given less to do.** About half of the workers' CPU belongs to no query. It includes sorting, building and keeping
summaries, and the runs do not split it further. A typical query takes six times its own CPU, since 24 clients and that work share full cores.

**The slowest were slow because they had more work,** and not because of a fault, the store or the admission queue. They had 58 and 38 times the typical query's CPU.
In `retail`, 22% of them were ad hoc. At least 31% were one store's totals or one receipt, which are cheap, so those must have waited behind others. In `marketplace` they were
spread over many shapes, led by the whole company's top listings, and took four times their CPU.

## What went wrong

| Attempt | What happened | What follows |
|---|---|---|
| Two portals on one disk with 64 GB free | A load got `40003` while settling, which ended the harness. Neither database was saved. The disk had probably filled, but that was not recorded | Each write now has a request ID, and is repeated until its outcome is known |
| Two portals' files in memory | While `tools` ran, those files grew to 121 GB and no memory was left. A run of `marketplace` was killed. In the next ones, 83% and 97% of the cores' time was the kernel's, and rates fell to zero | Those runs are left out, with their open loops. The likely cause is that joins of `tools` spill, since a worker may fill half of its disk. Give it a disk of its own |
| Nine runs in the hour that was left | A run of `retail` took 294 s without an open loop, of which about two minutes were DuckDB's 40 answers. Two runs met their time limit while their answers were checked | Three whole runs of all three need about two hours of 32 cores |

The runs that were left out had right answers where they were checked: 40 of `marketplace`, and 40 of `tools` over 36 shapes. In the killed run of
`marketplace`, 107 and then 64 a second were refused with `53000`, but memory may already have been short.

## Choices in the harness

| Choice | Reason |
|---|---|
| A saved database is hard links to the store alone, and starts with `--take-over` | Copies get their own ports, so two can run at once. The price is empty caches, and so a minute of warming up |
| The writes of settling are saved, and the oracle replays them | Restoring the loaded version would also undo the sort |
| An open loop ends as soon as it cannot hold | A failure then costs seconds in place of five minutes |
| Queries are canceled 15 s after a loop's end | One query of `tools` held a loop open for about 90 s on a busy machine |
| `tools` subtracts a constant from `now()` | Data that ended at the real time could not be kept. The value still changes with every query |

The workloads `unclustered`, `trips`, `parcels`, `plays`, `fixed-cost` and `features` went, with the marketplace's own command. That commit removed about 3,000 lines and
added 2,300. `dashboards` stays, since it alone runs ClickHouse and other benchmarks use its data. `analysts` stays for its exports and spilling.
