# The figures of 0.1.0

These stood in the manual of release 0.1.0, and are kept with their methods to compare against. The scheduler, the cache, the
kernels and the loader have changed since, so none describes today's program. Current ones are in
[performance](../docs/performance.md) and [scale](../docs/scale.md).

## TPC-H

```
.deps/tpc/bin/python tools/tpc_data.py .deps/tpc-data tpch 10
python -m bench.tpc
```

This runs the 22 queries at scale 10 on 8 workers and on DuckDB 1.4.3, on the same 12 cores, and checks every answer.
The Parquet files are the ones that Varve wrote. Milliseconds, warm, with reuse off; the median of 3 on a shared AMD EPYC
host. The table is the first of three runs. The sums of the others were 3,868, 6,026 and 4,322 ms, and 4,523, 6,495 and
4,611 ms. The coordinator does 2.1% of the work, and no query took over 1.9 times DuckDB's time on Parquet.

| Query | Varve | DuckDB, Parquet | DuckDB, own storage | Varve's CPU | Coordinator's |
|---|--:|--:|--:|--:|--:|
| 1 | 50 | 261 | 124 | 360 | 7 |
| 2 | 34 | 70 | 48 | 103 | 17 |
| 3 | 208 | 195 | 137 | 1,620 | 27 |
| 4 | 205 | 207 | 197 | 1,580 | 23 |
| 5 | 207 | 237 | 182 | 1,607 | 33 |
| 6 | 13 | 92 | 33 | 80 | 7 |
| 7 | 154 | 214 | 145 | 1,230 | 27 |
| 8 | 117 | 303 | 187 | 817 | 27 |
| 9 | 366 | 653 | 519 | 3,430 | 47 |
| 10 | 485 | 262 | 338 | 4,043 | 43 |
| 11 | 31 | 60 | 39 | 153 | 10 |
| 12 | 113 | 164 | 109 | 910 | 20 |
| 13 | 337 | 444 | 469 | 3,033 | 33 |
| 14 | 18 | 162 | 100 | 103 | 10 |
| 15 | 54 | 126 | 57 | 240 | 67 |
| 16 | 190 | 142 | 117 | 1,223 | 33 |
| 17 | 39 | 204 | 131 | 233 | 20 |
| 18 | 592 | 462 | 320 | 5,453 | 57 |
| 19 | 34 | 206 | 171 | 230 | 7 |
| 20 | 114 | 168 | 113 | 387 | 77 |
| 21 | 511 | 1,038 | 637 | 4,530 | 70 |
| 22 | 143 | 115 | 109 | 700 | 20 |
| Sum | 4,014 | 5,783 | 4,284 | 32,067 | 680 |

## Planning time

What a coordinator spends on a query apart from waiting for workers, in microseconds. "Run" is setting up and ending its
own steps, with no rows. Medians of 2,000 on one thread of a busy AMD EPYC host, over a table of 365 files of which 28 are
kept: `make build TARGET=sql_bench && build/bin/sql_bench`. Runs differ by up to 30%.

| Query | Parse | Plan | Run |
|---|--:|--:|--:|
| `SELECT 1` | 6 | 31 | 24 |
| Filter, group and order one table | 48 | 441 | 188 |
| The same with an untyped parameter | 57 | 541 | 195 |
| A join of three tables | 65 | 706 | 188 |

## Shuffles

Single runs on 200 million sales and a shared machine, with every answer compared with DuckDB's.

`python -m bench.analysts --runs memory`, on four workers of 256 MB and 2 threads:

| Query | Shuffled, as stored | Time | Peak of a worker | Peak of the coordinator |
|---|--:|--:|--:|--:|
| Grouping, 200 million groups | 3.4 GB | 21 s | 182 MB | 16 MB |
| Join of 200 million rows to 200 million | 6.4 GB | 19 s | 196 MB | 17 MB |
| Export of 100 million rows, sorted | 1.8 GB | 38 s | 245 MB | 120 MB |

`--runs beside --seconds 40 --rate 150`, on 8 workers and 12 cores: beside three analysts who never pause, 150 dashboards
a second had a p99 of 700 ms with reuse off, and the slowest of the analysts' 50 queries took 7.2 s.

`tests/integration/failures/test_tpc_under_faults.py` checks TPC-H and TPC-DS while a worker is killed or paused.

## Loads

`varve load` of a 14-column sales table, from one file for each day, clustered by date and store. The whole cluster runs
on 12 cores of a shared AMD EPYC virtual machine, with the stand-in store at 27 ms a GET and 0.5% faults, and all folders in
memory. DuckDB 1.4.3 writes the same rows, equally sorted, to a local zstd Parquet file on the same cores. Each has 4 GB. One
run each, and times vary by 30% with the machine's other work. Memory and disk, which counts the input, are the
coordinator's peaks.

| Input | Rows | Time | Memory | Scratch disk | DuckDB's time | Memory | Scratch disk |
|---|--:|--:|--:|--:|--:|--:|--:|
| Parquet, in order | 5 million | 1.2 s | 1.0 GB | 0.2 GB | 0.5 s | 1.6 GB | 0 |
| | 50 million | 5.4 s | 1.5 GB | 1.4 GB | 7.5 s | 5.5 GB | 3.0 GB |
| Parquet, out of order within each file | 5 million | 1.3 s | 1.6 GB | 0.3 GB | 0.6 s | 1.6 GB | 0 |
| | 50 million | 5.8 s | 1.9 GB | 1.7 GB | 7.0 s | 5.4 GB | 3.1 GB |
| Parquet, every day in every file | 5 million | 1.3 s | 1.6 GB | 0.4 GB | 0.7 s | 1.5 GB | 0 |
| | 50 million | 6.3 s | 2.2 GB | 3.5 GB | 8.4 s | 5.5 GB | 3.3 GB |
| | 88 million, on a busier machine | 11.9 s | 2.2 GB | 5.9 GB | 22.6 s | 5.7 GB | 7.7 GB |
| CSV, in order | 2.7 million | 1.3 s | 1.4 GB | 0.4 GB | 0.6 s | 1.1 GB | 0 |
| | 27 million | 5.0 s | 2.2 GB | 4.1 GB | 4.5 s | 5.7 GB | 0.6 GB |
| CSV, every day in every file | 2.7 million | 1.3 s | 1.4 GB | 0.4 GB | 0.7 s | 1.2 GB | 0 |
| | 27 million | 5.6 s | 2.4 GB | 4.1 GB | 5.1 s | 5.8 GB | 0.4 GB |

While DuckDB's sort fits its memory, Varve takes about as much CPU and 0.4 to 1 s longer, mostly for the last upload and
the commit. The smaller loads end before all the buffers have filled.

Four clients that send dashboards without pause and without reuse, on those same cores, alone and beside one load of 22
million mixed rows after another, for 10 s each. The loads took 3.5 to 4.7 s.

| Dashboards | Queries a second | Median | p99 |
|---|--:|--:|--:|
| Alone | 234 | 15 ms | 44 ms |
| Beside bulk loads | 143 | 24 ms | 88 ms |

256 connections to one coordinator of that cluster, each appending 10 rows a commit to one table, for 10 s. None failed.

| Statement | Commits a second | Median | p99 |
|---|--:|--:|--:|
| `INSERT` | 914 | 253 ms | 521 ms |
| `COPY FROM STDIN` | 844 | 304 ms | 550 ms |

```sh
python -m bench.loading --runs bulk --formats parquet --days 9 91 160
python -m bench.loading --runs bulk --formats csv --days 5 50
python -m bench.loading --runs beside --days 40 --seconds 10
python -m bench.loading --runs writers
```

To profile the loader alone, writing to a local folder:

```sh
make build TARGET=exec_bench
build/bin/exec_bench load --out DIR --threads 8 --memory 4GB [--cluster-by 2,4] [--file-rows 100 --put-ms 60] FILE...
```

## Changing rows

Seconds for one statement on 200 million sales in about 55 files, beside a load of 2,000 rows a second and four clients
that send dashboards without pause and without reuse. Those 6,011 queries had a p99 of 0.21 s. Four workers, a store with
27 ms of latency and 0.5% errors, and the whole cluster on 12 cores of a shared AMD EPYC host: `python -m bench.repairs`.
Each delete, clone and restore is checked against the version that it should match, on the days that loads reach.

| Statement | Median of 5 | Slowest |
|---|--:|--:|
| `DELETE` of one load by its `_loaded_version` | 0.14 | 0.23 |
| The same after compaction has mixed it with others | 0.23 | 0.28 |
| `UPDATE` of an old day's 550,000 rows, which writes one file | 2.86 | 3.06 |
| `UPDATE` of the day that the loads go into | 2.50 | 2.62 |
| `CREATE TABLE ... CLONE` | 0.11 | 0.18 |
| `RESTORE` after half the year was deleted | 0.20 | 0.45 |

Those two updates encoded their whole files. Changing one row of a full file by splicing takes 0.8 s on an otherwise idle
cluster of that size: `python -m bench.features --runs changes`.

Dashboards after 5,000 loads of 2,000 rows from eight clients, a tenth of the rows late, with one more load each second.
Each of 309 queries went both to that table and to a clone from before the loads (66 million rows), without reuse, on 12
cores that other work overloaded: `python -m bench.loading --runs ageing`. The loads left 7 small files and 3 large ones.

| Latency | Before | After | Ratio |
|---|--:|--:|--:|
| Median | 21.5 ms | 21.0 ms | 0.98 |
| p95 | 88.2 ms | 90.0 ms | 1.02 |
| Mean | 31.4 ms | 33.5 ms | 1.06 |
| Median of the shape that suffers most, one day's revenue by hour | 8.0 ms | 9.9 ms | 1.24 |

## Overload and autoscaling

200 million sales, 8 workers of 2 threads and 2 coordinators on 12 cores of a 32-core virtual machine that was busy with
other work (load average 80 to 140), and a store with 27 ms of latency. Dashboards arrive in bursts of eight, 80% of them
repeats, with reuse off. Every answer is compared with DuckDB's. Each figure is from one run.

```
python -m bench.overload --runs surge analysts --seconds 10
python -m bench.overload --runs autoscale --worker-threads 1 --seconds 10
```

Capacity is measured before each run, in a closed loop of 24 clients. Normal load is half of it, and a surge five times
it for 10 s.

| | `--seed 1` | `--seed 2` |
|---|---|---|
| Capacity, queries a second | 268 | 323 |
| Completed in the surge, of capacity | 93% | 97% |
| Refusals, median and p99 | 12 ms, 2.4 s | 15 ms, 2.4 s |
| Last reply after its end | 0.5 s | 0.5 s |
| Refused in the next 5 s | 4 of 696 | 0 of 864 |
| p99 before, in the next 5 s, and after | 467, 326, 126 ms | 6,811, 456, 125 ms |
| Peak memory of all nodes with their caches, in the closed loop and the surge | 18.1, 19.4 GB | 13.0, 15.2 GB |
| A query on `sys.queries` meanwhile, at most | 553 ms | 392 ms |

In the second run the clients sent up to 3 s late, so their first queries ran into the surge and 139 were refused.

An analyst sends one query over the whole table after another: a scan, a large grouping, a distinct count.
[Shuffles](#shuffles) has heavier ones. Both seeds:

| At normal load, beside | Dashboards' median | p99 | Refused | Slowest analyst's query |
|---|---|---|---|---|
| 1 analyst | 89, 91 ms | 370, 390 ms | 0 of 2,952 | 2.0, 2.0 s |
| 3 analysts | 113, 106 ms | 608, 416 ms | 0 of 2,952 | 5.4, 5.9 s |

Autoscaling from 2 to 12 workers of one thread. Two of them do 116 queries a second. The load is 29 a second, then 291
from 5 s to 30 s, then 29 until 100 s.

| At | 10 s | 13 s | 20 s | 26 s | 54 s | 85 s |
|---|---|---|---|---|---|---|
| Workers | 4 asked for | 4 ready | 8 ready | 12 ready | 6 | 3 |

| From | 5 s | 10 s | 15 s | 20 s | 25 s | 30 s |
|---|---|---|---|---|---|---|
| Refused | 49% | 48% | 33% | 4% | 5% | 0 |

A step to 2.5 times capacity is refused in part, with `53000`, until the warehouse has grown. Nothing failed in another
way. The slowest reply took 3.3 s. The last step adds little here, since the workers share 12 cores with the coordinators.

## Single faults

`python -m bench.faults` measures these, with the store's latency and errors on, and stops at a wrong answer.

### A lost or slow worker

Commit `3f85aff`, on 20 cores of an otherwise idle 32-core AMD EPYC virtual machine, with `--runs lost --faults 34` and
the seeds 101 to 106. Eight one-thread workers scan 10,000 files without reuse, which takes 2.6-3.1 s without a fault. One
worker is given every file and the others steal from it. The fault comes at a random time in the first half of the scan.
In all 204 scans the totals were exact, 10,000 files were counted, and some were reissued.

| Fault | Scans | Delay: the seeds' medians | Longest delay | Most scanning redone |
|---|--:|--:|--:|--:|
| The victim is killed | 72 | -0.06 to 0.06 s | 0.30 s | 0.18 s |
| The victim is paused, and woken late | 66 | 0.23 to 0.42 s | 0.88 s | 0.39 s |
| A thief is killed | 66 | -0.07 to 0.09 s | 0.22 s | 0.20 s |

A delay is measured from the median of the seed's four scans without a fault, which vary by up to 0.34 s. Scanning redone
is `units_wasted` times a file's mean time. For a killed worker it can be low by one heartbeat, 50 ms.

The slow worker was measured with `--runs slow`: with stealing at commit `a8c340a`, twice, on a shared machine; without it
at `07280d3`, on an idle one, with four seeds.

| One of 16 workers runs a tenth of the time | The scan takes, against none slow |
|---|---|
| Stealing on | 1.22 and 1.23 times as long |
| Stealing off | 7.2, 7.6, 7.9 and 8.5 times as long |

### Metadata replicas, the store and retention

Commit `3f85aff`: one run of `--runs metadata` on the idle machine, and one of `--runs retention` on a busy one.
Readers and writers run on two coordinators.

| Fault | Result |
|---|---|
| None | Slowest read 5 ms, slowest commit 425 ms |
| Each replica in turn is killed for 4 s | Nothing fails. Slowest read 8 ms, slowest commit 516 ms |
| Each replica in turn is paused for 4 s | Nothing fails. Slowest read 5 ms, slowest commit 543 ms |
| All three replicas and a coordinator restart with empty disks | All 425 acknowledged commits are there, 1.3 s later |
| Two replicas are killed or paused | Reads and writes get `57P03`, reads after 10.0-10.1 s |
| The store is killed or paused for 4 s | No warm read fails. The slowest takes 7 ms |
| Retention of 2 s, collection every 0.5 s, and 661 commits that remove files | A query of a past version on cold caches is right after 201 s, with 278 of its 400 files unscanned until the end. New reads of that version get `72000` after 2.2 s. The store holds only the live file 3.0 s after the query ends |

## The metadata service

`make build TARGET=meta_bench && build/bin/meta_bench` runs three replicas and a coordinator in one process, on loopback,
over a store in memory that takes 60 ms for a PUT and 27 ms for a GET. One run on 20 shared AMD EPYC cores, so busy that
a 1 ms sleep took up to 30 ms:

| What | Result |
|---|---|
| Pinning a version, one thread | Median 0.09 ms |
| Pins, 64 threads | 31,000 a second |
| A commit, one writer | Median 89 ms |
| Commits, 256 writers | 1,250 a second, median 197 ms |
| Slowest pin under commits: no fault; one replica paused; one killed | 37 ms; 35 ms; 19 ms |
| Slowest commit of 4 writers: no fault; the proposer paused; the proposer killed | 199 ms; 536 ms; 314 ms |
| From the end of a window to `72000`, with `--gc-interval` 200 ms; 1 s | 191 ms; 420 ms |
| Idle, all four nodes together | 0.7% of one core |

## The stand-in store

From one run of `make build TARGET=store_bench && build/bin/store_bench` over loopback, on a 32-core AMD EPYC virtual
machine with ext4 that was busy with other work.

| Without latency | Client threads | Rate | The stand-in's CPU per call |
|---|---|---|---|
| Read 64 KB | 8 | 29,000/s | 0.09 ms |
| Read 4 MB | 8 | 1,500/s | 1.9 ms |
| Conditional PUT of 1 KB | 16 | 2,500/s | 1.2 ms |
| Upload 200 MB | 1 | 480 MB/s | 590 ms |

It starts in 0.24 s with 20,000 objects.

| Read 64 KB at a latency of 27 ms | Median | p99 | p99.9 | Requests per read |
|---|---|---|---|---|
| Not hedged | 28 ms | 113 ms | 175 ms | 1.00 |
| Hedged | 28 ms | 103 ms | 135 ms | 1.05 |

## The cache

One thread's warm read, including a pass over the bytes, from one run of `make build TARGET=cache_read_bench &&
build/bin/cache_read_bench` on a 32-core AMD EPYC virtual machine that was busy with other work:

| Chunk | From memory | From disk, in the page cache |
|---|---|---|
| 4 KB | 2 µs | 10 µs |
| 128 KB | 14 µs | 44 µs |
| 2 MB | 290 µs | 430 µs |

### Scans

CPU time in ms on one thread of the same machine, the least of five runs (conversion: one run), over the first 6 million
rows of TPC-H's `lineitem` or 10 million of the benchmark's sales. DuckDB 1.4.3 runs the same plan on its own storage,
with `statistics_propagation` off. Sizes are of the columns that the query reads.

```sh
make build TARGET=exec_bench && build/bin/exec_bench load --out DIR FILE... &&
  build/bin/exec_bench scan --repeats 5 --query 'SELECT max(l_comment) FROM {}' DIR/*
```

| Query | Parquet, MB | Forms on disk, MB | On Parquet | Converting | In memory | From the page cache | DuckDB |
|---|--:|--:|--:|--:|--:|--:|--:|
| TPC-H 6 | 36 | 36 | 50 | 211 | 11 | 18 | 27 |
| TPC-H 1, with three aggregates | 42 | 41 | 168 | 484 | 128 | 141 | 128 |
| Sums of three keys | 33 | 40 | 36 | 153 | 23 | 26 | 25 |
| Filters on two dictionaries | 22 | 20 | 65 | 145 | 22 | 25 | 57 |
| `l_comment NOT LIKE` | 76 | 186 | 263 | 743 | 198 | 279 | 324 |
| `max(l_comment)` for one supplier | 86 | 178 | 56 | 429 | 1.7 | 73 | 9.3 |
| Top ten by price | 10 | 14 | 13 | 43 | 0.5 | 4.9 | 7.9 |
| One store's sales by day | 6.8 | 6.5 | 5.3 | 38 | 0.5 | 2.8 | 1.1 |
| A hash of every column of sales | 226 | 207 | 324 | 1,157 | 209 | 253 | 257 |

In memory, the forms of sales take 1.4 times their Parquet size, and those of its keys and amounts 1.6 times.

### A hot set larger than memory

The dashboards' mix in a closed loop, with reuse off, on four workers and 12 cores of the same machine. With a memory tier
of 128 MB each, about half of what a worker reads, it ran at 147 and 156 queries a second, against 291 and 349 with 2 GB.

### Cold queries

```sh
make build && .deps/env/bin/python -m bench.elasticity --runs cold --seed 2
```

Eight workers on 12 cores are restarted with empty caches before each query, over a store with 27 ms of latency and 0.5%
errors. The store's own time is a model: the slowest footer, then the slowest chunk, all requested at once, plus the bytes
at 6 GB/s. Medians of three runs, with every answer checked.

| Query | GETs | MB | Cold, ms | The store's own, ms | Ratio | Worst ratio |
|---|--:|--:|--:|--:|--:|--:|
| `hourly_revenue` | 24 | 4 | 151 | 115 | 1.26 | 1.72 |
| `region_by_channel` | 111 | 11 | 214 | 165 | 1.31 | 1.41 |
| `top_products` | 113 | 21 | 242 | 167 | 1.42 | 1.44 |
| `store_trend` | 151 | 17 | 208 | 187 | 1.12 | 1.38 |
| `margin_by_category` | 531 | 111 | 349 | 245 | 1.42 | 1.60 |
| `distinct_customers` | 398 | 57 | 296 | 227 | 1.30 | 1.65 |
| `top_brands` | 665 | 108 | 297 | 266 | 1.15 | 1.19 |
| `top_stores` | 1,373 | 243 | 552 | 315 | 1.76 | 1.76 |

## Resizes

```sh
make build && .deps/env/bin/python -m bench.elasticity --dir /tmp/elasticity
```

All of Varve ran on 12 cores of a 32-core AMD EPYC virtual machine that was busy with other work (load average 40 to 115),
over a store with 27 ms of latency and 0.5% errors.
The table has 200 million rows in 4.3 GB. Reuse was off, and every answer was checked against
DuckDB. No query failed.

### Owners

Of 12,000 files, by `sys.files.owner`. Going back to 64 restored every owner.

| Resize | Files that moved | To an old worker |
|---|---|---|
| 64 to 96 | 32.9% | 0 |
| 64 to 65 | 1.65% | 0 |

### A resize under load

`--runs resize --seconds 12 --rate 87.4`. That is 70% of the 125 queries a second that 96 workers do on these cores; 64
do 142. The dashboards read a third of the table's 813 files. Four phases of 12 s get the same arrivals, 1,048 each. A
resize starts 2 s into its phase, and took 8.2 to 8.9 s. No run read anything from the store, with about 650 MB cached.

| `--seed` | p99, steady at 64 | Growing | Steady at 96 | Shrinking | Growing, shrinking: of steady at 64 | Of steady at 96 |
|---|---|---|---|---|---|---|
| 1 | 301 ms | 346 ms | 606 ms | 587 ms | 1.15, 1.95 | 0.57, 0.97 |
| 2 | 322 ms | 455 ms | 437 ms | 395 ms | 1.41, 1.23 | 1.04, 0.90 |
| 3 | 339 ms | 402 ms | 438 ms | 316 ms | 1.19, 0.93 | 0.92, 0.72 |

A resize is about as fast as staying at 96, but p99 is not reliably within 1.25 times that at 64: on the same cores
more workers are slower, since each that a query touches has a fixed cost. Two earlier runs on a busier machine were
worse, and are in [the journal](handover.md).

### One hot file

Eight workers, one file a day, and 24 clients that ask the dashboards' shapes over one day, without a pause. Runs of 3 s
(`--seconds 6`). The coordinators use more CPU than the workers here.

| Run | Queries a second, over 64 files evenly | With 90% on one file | Ratio |
|---|---|---|---|
| 1 | 1,267 | 1,335 | 105% |
| 2 | 1,235 | 1,127 | 91% |
| 3 | 1,532 | 1,217 | 79% |
| 4 | 1,178 | 1,423 | 121% |
| Two with `--set 'work_stealing = off'` | 1,706, 1,396 | 1,204, 1,305 | 71%, 93% |

One worker can nearly serve this load alone, so the run shows little of what stealing adds.

### Beside full scans

Eight workers have 426 MB of cache in all, a tenth of the table. Dashboards over the last 37 days arrive at 29 queries a
second for 14 s (`--seconds 7`) while two analysts scan every column of the table. A stolen unit reads its owner's cache.

| `--seed` | The dashboards fill | Their bytes from the worker's own cache | From a peer's | From the store | p99 |
|---|---|---|---|---|---|
| 1 | 293 MB | 98.5% | 0.9% | 0.6% | 256 ms |
| 2 | 297 MB | 99.0% | 0.7% | 0.4% | 222 ms |

## A 30-minute run

**No run on separate hosts has been made.** This one had nine hosts as network namespaces on one 32-core virtual machine,
on 20 cores that it shared with other work. Only the store's disk lost power.

```sh
python -m tests.faults.run --dir D --seed 47 --seconds 1800 --clients 3 --longest-fault 70 --power-loss \
    --faketime /usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1
```

| At commit `41595eb`, with 53 clients | |
|---|--:|
| Faults, of 26 kinds | 280 |
| Operations; those that no fault excused | 202,849; 108,887 |
| Versions; those whose writer never learned of them | 46,253; 640 |
| Writes with an unknown outcome; repeats of a committed request | 3,045; 3,748 |
| Successful `UPDATE`; `DELETE`; `MERGE`; transactions of two | 530; 582; 578; 324 |
| Successful `RESTORE`; `CLONE`; `UNDROP`; changes of columns | 562; 457; 391; 770 |
| Successful transactions of `INSERT ... VALUES`, without savepoints; with | 2,177; 2,292 |
| Compactions in the background; by `OPTIMIZE` | 482; 730 |
| Queries with stolen files; with reissued files; with reused files | 7,952; 1,841; 36,097 |
| Queries with a shuffle; those that made shuffled rows again | 11,802; 30 |
| Past reads that had to succeed; that had to be refused | 13,155; 8,741 |
| Cursors and transactions that outlived their version's retention | 595 |
| **Breaches of `available`** | **6** |
| Other breaches, such as a wrong answer or a lost write | 0 |

The counts of successful statements include repeats.

**The run failed, and the cause is not fixed.** Two `UPDATE`s and a `DELETE` got `53100` twice each while one host's disk
was full, which should fail nothing. Earlier faults had left workers 0 to 2 on that host, and a shrink to three then ended
the workers that had room. A shrink keeps the lowest-numbered workers, whatever their hosts.

## Scale on one host

How one host fares with the target's 8 million files, 512 workers and 4,000 connections. All runs use a real cluster of three
replicas and two coordinators, over a store with 27 ms of latency and 0.5% errors, with reuse off. Every answer is checked.

```sh
make build TARGET="varve scale_client"
.deps/env/bin/python -m bench.scale --dir /tmp/scale catalog --keep    # 15 minutes, 12 GB of memory
.deps/env/bin/python -m bench.scale --dir /tmp/scale users
.deps/env/bin/python -m bench.scale --dir /tmp/scale catalog --files 8000000
.deps/env/bin/python -m bench.scale workers
```

The host is a 32-core AMD EPYC virtual machine that was busy with other work. Varve had 12 cores to itself unless the
text says *on shared cores*, where the load average was 50 to 90. Each figure is from one run, of 0.1.0 unless it says otherwise.

**The data is synthetic.** Real files have 4 rows of 20 columns, so these runs measure coordination and not scanning. The
large table has 2,000 of them. Its other files exist only as catalog entries, of 5 million rows and 250 MB each, with bounds
for all 20 columns (`bench/scale/synthetic_files.h`). They are committed through the replicas and the log, 13 at a time,
each commit with a `request_id`.

### The catalog

*Pin, prune and assign* is timed in a process that follows the log as a coordinator does. It makes a read round, prunes by
order ID, and places the files on 512 workers; half of the time at a random past version. *Whole queries* are SQL over real
files, 200 a second, likewise half in the past.

| Files | 80,000, shared cores | 800,000, shared cores | 8 million |
|---|--:|--:|--:|
| Retained versions | 6,157 | 61,624 | 615,470 |
| Pin, prune and assign 10 files: median, p99 | 0.10, 0.76 ms | 0.14, 3.2 ms | 0.20, 0.35 ms |
| 1,000 files | 0.28, 5.6 ms | 0.40, 12 ms | 0.40, 0.75 ms |
| 100,000 files | | 30, 55 ms | 22, 34 ms |
| Whole queries on 10 files | 6.2, 17 ms | 9.3, 27 ms | 4.3, 6.2 ms |
| One-row `INSERT`, median: this table, an empty one | 191, 188 ms | 177, 164 ms | 207, 182 ms |
| Peak memory: replica, coordinator | 184, 253 MB | 369, 357 MB | 1,554, 1,587 MB |
| Serves after a start with an empty disk: replica, coordinator | 1.5, 1.0 s | 1.8, 1.1 s | 3.8, 3.7 s |

Queries on 10 files, 200 a second, from 1 s before to 1 s after each of these at 8 million files:

| Meanwhile | It took | p99 | Slowest |
|---|--:|--:|--:|
| Nothing | | 10 ms | 12 ms |
| `CLONE` | 0.07 s | 9 ms | 10 ms |
| 427 commits a second | | 14 ms | 23 ms |
| Those and a checkpoint | 14 s | 14 ms | 22 ms |
| `RESTORE` that removes half the files; one that brings them back | 0.14 s; 0.18 s | 10 ms | 11 ms |
| `DELETE` of a million whole files; the release after, on 7 cores | 1.1 s | 9 ms | 34 ms |
| `DELETE` of 35,000 scattered files; likewise | 0.5 s | 88 ms | 104 ms |
| Every past version expires, and those files are collected | 85 s | 27 ms | 51 ms |

By the end, the peaks were 1,825 MB for a replica and 1,802 MB for a coordinator, but 2,335 MB for the coordinator that ran
these statements. Before the two `DELETE`s, it was 1,603 MB.

`make build TARGET=catalog_bench && build/bin/catalog_bench FILES` times the catalog's own work, without a cluster.

### Workers

512 processes of two threads each share the 12 cores.

| What | Result |
|---|---|
| Idle, all processes together | 0.31 cores |
| Scan of 10,000 files; of 100,000 | 0.2 s; 0.7 s |

| Files read, of those in the table | 3 of 10,000 | 3 of 100,000 | 100 of 100,000 | 1,000 of 100,000 |
|---|--:|--:|--:|--:|
| The coordinator's CPU for one query, 8 workers | 2.2 ms | 2.5 ms | 3.0 ms | 6.0 ms |
| 512 workers | 2.2 ms | 3.1 ms | 15 ms | 52 ms |

From 8 workers to 512 and back, under 100 queries a second, none of which failed:

| | Before | Growing, 9.6 s | At 512 | Shrinking, 2.0 s | After |
|---|--:|--:|--:|--:|--:|
| Median | 6 ms | 559 ms | 6 ms | 547 ms | 5 ms |
| p99 | 10 ms | 2.4 s | 10 ms | 1.5 s | 7 ms |

The 504 processes start and stop on the cores that also run the queries. This run was made without the
[pacing of starts and stops](../docs/warehouses.md#resizing), which can add 8 s each way.

### Users

4,000 connections ask in an open loop for 1 to 30 files of the table with 8 million. A row is inserted every second, and the
warehouse changes between 8 and 12 workers every 10 s. Each rate runs for 12 s.

| Queries a second | Median | p99 | Refused | Cores: coordinators, workers | The coordinators' growth afterwards, for each connection |
|---|--:|--:|--:|--:|--:|
| 300 | 6 ms | 10 ms | 0 | 1.1, 1.5 | 5 KB |
| 1,000 | 7 ms | 20 ms | 0 | 2.8, 3.2 | 16 KB |
| 2,000 | 14 ms | 49 ms | 0 | 4.5, 4.1 | 37 KB |
| 3,000 | 77 ms | 1.2 s | 51% | 5.8, 2.7 | 137 KB |

A new idle connection took 2 to 15 KB over five runs, without the kernel's buffers. When a coordinator that held all 4,000 was
killed at 300 queries a second, they had reconnected to the other one and been answered within 2.9 s.

### Longer and larger runs

`python -m bench.scale soak --minutes 60` repeats the [storm](dashboards-of-0.1.0.md#the-storm) with repairs, under a retention of one minute,
and prints memory, descriptors, caches and the store's size after each. One cursor reads the first version throughout.
An hour on 7 cores, with 20 million rows and 60 queries a second, early in the release after 0.1.0: all 176,400 answers and the cursor were
right, and none failed. Caches, descriptors and the log stayed level. In the last 45 minutes, while the table grew by a tenth,
the coordinators went from 455 to 542 MB and the workers from 1.6 to 1.8 GB.

### Other costs

The catalog took about 160 bytes for each of these files, 130 of them statistics. Pruning for one store over all time
took 30 ms at 8 million files. Overload's 2,048 threads took up to 600 MB more on a coordinator.
