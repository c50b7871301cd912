# The dashboards of 0.1.0

This was the performance page of release 0.1.0. [Current figures](../docs/performance.md) come from other data and queries.

On dashboards over 200 million rows, Varve serves 3.4 to 3.6 times as many queries a second as the best peer, DuckDB on
its own storage, with no reuse of results. With reuse, and a load every 2 s, it holds 2,500 a second, over 20 times that
peer's rate, with a p99 of 0.2 to 0.3 s. It takes six times DuckDB's memory, and over eight times at that rate.

## The dashboards benchmark

```sh
make bench ARGS="--runs capacity alone repeated steady storm --rounds 1 --seconds 15 --peers duckdb clickhouse \
  --reuse on --rates 300 1000 2500 --storm-rate 1750 --seed 130801"
```

It needs about 35 GB of free disk at full scale; `--rows` makes it smaller, and `--help` lists the rest.

| Part | What it is |
|---|---|
| Data | 200 million synthetic sales over 365 days in 14 columns, sorted by date and store, with Zipf-skewed keys: 2,000 stores, 100,000 products, 10 million customers |
| Queries | Eight shapes in equal shares (`bench/dashboards.py`), with random parameters and windows of 1 to 90 days that end in the last 30. Varve was tuned on these shapes |
| Varve | 8 workers, 2 coordinators, 3 replicas and the stand-in store, all on 12 pinned cores. The store has a median GET of 27 ms and fails 0.5% of requests. Clients run on other cores |
| Peers | DuckDB 1.5.1 on its own storage and embedded ClickHouse 26.7 on MergeTree, on the same 12 cores and in the same sort order. Each has one thread and one connection for each core, no result cache and no loads |
| Baseline | Varve at the tag `baseline`, before scan-ready columns, kernels and reuse. Its folders were in memory |
| Check | Every answer is compared with DuckDB's over the source data, at the version that the reply reports. Past 1,000 distinct answers they come from sums by day, of which a sample is held against the plain query. A wrong answer ends the run without figures |
| Memory | The private memory of all of an engine's processes, sampled each second. It leaves out the page cache |

The figures are from commit `41595eb`, on an otherwise idle virtual machine with 32 AMD EPYC cores and 125 GB. Each cell
lists three runs in order, with the query seeds 130801, 682562 and 110073. A run of the baseline, with a seed of its own,
came before each. Every answer was right. The host has other tenants, and every engine was slowest in the first run.

### Capacity

A closed loop for 15 s on warm caches, with reuse off. Varve has 24 clients and each peer 12. Varve read nothing from the
store.

| Engine | Queries/s | Varve's ratio to it | Median, ms | p99, ms | Peak memory, GB |
|---|---|---|---|---|---|
| Varve | 339, 405, 430 | | 64, 54, 52 | 187, 152, 136 | 8.7, 8.0, 8.4 |
| DuckDB | 96, 120, 120 | **3.5, 3.4, 3.6** | 57, 44, 42 | 527, 339, 341 | 1.4, 1.4, 1.4 |
| ClickHouse | 45, 47, 48 | 7.5, 8.7, 8.9 | 156, 126, 132 | 1,056, 1,021, 891 | 0.9, 0.8, 0.8 |
| Baseline | 52, 58, 70 | 6.5, 7.0, 6.2 | 347, 287, 242 | 1,525, 1,331, 1,104 | 5.7, 5.2, 5.5 |

The workers use 9.1 cores and the coordinators 2.0. On the six further shapes of `--more-shapes`, for 10 s in the second
and third runs, Varve served 505 and 458 a second, DuckDB 127 and 118, and ClickHouse 55 and 48: 4.0 and 3.9 times the
best peer.

### One query at a time

Median milliseconds over 5 s, with reuse off. Varve spreads a query over its cores. The peers keep their one thread, so
they would do better here if set up for a single user.

| Shape (days) | Varve | DuckDB | ClickHouse |
|---|---|---|---|
| Hourly revenue of a region (1) | 3.4, 3.2, 3.0 | 6.2, 5.9, 5.9 | 19, 12, 15 |
| Region by channel (7) | 14, 14, 13 | 78, 77, 77 | 339, 317, 319 |
| Top products of a category (7) | 9.7, 9.1, 8.4 | 27, 26, 26 | 83, 102, 86 |
| One store's trend (28) | 3.3, 3.5, 3.2 | 3.3, 3.2, 3.4 | 8.5, 9.8, 8.9 |
| Margin by category in a region (28) | 8.1, 8.2, 7.5 | 111, 112, 109 | 400, 408, 471 |
| Distinct customers by channel in a region (28) | 18, 17, 17 | 196, 194, 180 | 206, 184, 167 |
| A store's top brands (90) | 5.4, 5.3, 4.9 | 9.4, 8.9, 9.4 | 39, 37, 43 |
| Top stores of a category (90) | 19, 17, 17 | 273, 273, 267 | 738, 718, 733 |

With reuse on, a query repeated on unchanged data takes 0.51, 0.47 and 0.43 ms at the median, and 0.83, 0.79 and 0.73 ms
at p99, as a Python client sees it.

### Under loads

An open loop for 15 s with [reuse](../docs/inside/queries.md#reuse) on, in bursts of eight tiles, of which 80% open one of 50 saved dashboards. A
load of 2,000 rows, a tenth of them late, commits every 2 s. Latency counts from the scheduled time. No query failed or
was refused, and nothing was read from the store.

| Queries/s | Median, ms | p99, ms | Slowest, ms | Cores used | Peak memory, GB |
|--:|---|---|---|---|---|
| 300 | 3.1, 2.8, 4.3 | 91, 83, 141 | 145, 163, 348 | 2.3-2.6 | 9.4, 8.7, 9.2 |
| 1,000 | 1.9, 1.7, 1.8 | 73, 62, 78 | 169, 170, 271 | 3.7-4.0 | 10.4, 9.9, 10.1 |
| 2,500 | 1.9, 2.0, 1.9 | 204, 294, 210 | 685, 706, 653 | 6.2-6.5 | 11.8, 11.2, 11.5 |

2,500 a second is 26, 21 and 21 times DuckDB's capacity in the same run. No higher rate was tried.

The rates run in this order on one cluster. Each has new saved dashboards, but the first starts with almost nothing to
reuse, and leaves results and partial aggregates for the later ones. Coordinators that start empty at 2,500 a second
[refuse some queries](reuse.md#what-limits-it-now) until they are warm.

### The storm

The same traffic and loads for 30 s, on the cluster that the runs above warmed. The warehouse grows from 8 to 12 workers on
the same cores. Then the owner of the newest large file is killed, and later that file's owner is paused for 3.75 s. The
rate is 70% of 2,500 with reuse on, and 70% of that run's capacity with `--reuse off`.

| Reuse | Queries/s | Median, ms | p99, ms | Slowest, ms | Refused | Peak memory, GB | Store reads, MB |
|---|---|---|---|---|---|---|---|
| On | 1,750 | 1.7, 1.7, 1.8 | 38, 27, 39 | 410, 416, 863 | 0 | 13.0, 12.5, 13.1 | 0.10, 0, 0.05 |
| Off | 237, 283, 301 | 53, 78, 86 | 284, refused, 708 | 501, refused, 874 | 0, 3.6%, 0 | 14.4, 15.5, 15.2 | 0, 0.05, 0 |

With reuse off, 70% leaves too little room. In the second run the [warehouse's queue](../docs/warehouses.md#admission) filled, and
303 of 8,488 queries were refused.

### What the speed costs

| | Varve | Baseline | DuckDB | ClickHouse |
|---|---|---|---|---|
| Peak memory at capacity, against Varve's | 1 | 0.65 | 0.16 | 0.1 |
| The stored tables, GB | 4.26, in 41 files | 4.30 | 4.75 | 6.55 |
| The workers' folders after a run, GB | 2.3, 3.2, 2.5 | 3.9, 4.2, 4.6 | | |
| Loading the 200 million rows, s | 35 | 56 | | |

The workers here had half of the host's memory between them, and fill it as a cache: see
[a hot set larger than memory](../docs/inside/cache.md#on-disk) for a smaller share. Varve's folders were measured
after the storms, which replace workers, and the baseline's without one. Each load ran once, on 12 cores, while the machine
did other work.

## A second schema

`python -m bench.second_schema --seconds 15 --rounds 2` runs 30 other dashboard shapes with reuse off, on 50 million
ride-hailing trips with text and sparse keys, in files of 105 MB without `cluster_by`. They were written after the tuning.
Each engine has 12 pinned cores of a shared AMD EPYC host, and every answer is checked. Each cell lists two rounds.

| Kernels | Varve, queries/s | DuckDB 1.5.1, own storage | Ratio | Varve's memory, GB | DuckDB's |
|---|---|---|---|---|---|
| Before they had met these queries (`9bc1f02`) | 93, 112 | 35, 40 | 2.7, 2.8 | 12.8, 13.3 | 1.7 |
| After work on text keys (`c61f4bf`) | 120, 106 | 35, 35 | 3.5, 3.1 | 13.8, 14.2 | 1.7 |

Two queries that truncate a `TIMESTAMPTZ` take over a third of DuckDB's time. Over the other 28, by the CPU time of each
query alone, Varve was 1.3 times as fast in the first run and 2.0 in the second, in which the peer was itself 22% slower.
Three queries still take 1.4 to 1.5 times DuckDB's CPU. [The journal](second-schema.md) lists every query.

## Other operations

`python -m bench.features` times these on 11 million sales in three files, with four workers, the same slow store and
reuse off. DuckDB 1.5.1 changes a local file in place and exports to a local CSV file, so it is a floor. Each has 12 pinned
cores of a shared AMD EPYC host, with folders in memory. Medians of 3 to 15, except that the large load, the `UPDATE` of
every row, `table_changes` and the starts are single runs. [The journal](features.md) has more rows.

| What | Rows | Varve, ms | DuckDB, ms |
|---|--:|--:|--:|
| `varve up` of a new cluster, 2 workers | | 678 | |
| The same, 32 workers | | 1,032 | |
| Connect with psycopg | | 11 | |
| `SELECT 1` | | 0.8 | |
| `varve load` of Parquet files | 11 million | 2,089 | 1,017 |
| `varve load` of a small file | 2,000 | 241 | 8.4 |
| `INSERT ... VALUES` | 1 | 191 | 4.0 |
| `CREATE TABLE AS`, a copy | 11 million | 1,661 | 965 |
| `SELECT *` of one row by its ID | 1 | 10 | 3.7 |
| Sums over the table | 1 | 11 | 20 |
| The same at a past version | 1 | 26 | |
| `COPY TO STDOUT`, CSV | 4.7 million | 3,515 | 658 |
| `UPDATE` of one row | 1 | 825 | 3.5 |
| `table_changes` of that | 2 | 849 | |
| `UPDATE` of a day | 548,000 | 704 | 28 |
| `table_changes` of that | 1.1 million | 196 | |
| `UPDATE` of every row | 11.8 million | 2,472 | 262 |
| `DELETE` of a store, in every file | 2,399 | 1,207 | 4.2 |
| `MERGE`, half of it new | 117 | 595 | 11 |
| The same | 548,000 | 1,248 | 230 |
