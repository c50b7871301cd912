# The figures of 0.2.0

These were measured for that release.

## Single faults

`python -m bench faults --faults 21 --rounds 1 --seed 7` measures single faults, with the store's latency and errors on,
and stops at a wrong answer. It ran three times on an idle machine of 32 cores, shortly before the last fixes;
`retention` ran once, on a busy one.

| `--runs` | Fault | Result |
|---|---|---|
| `lost` | One of 8 workers is killed or paused after some of its 10,000 files were stolen, or a thief is killed | All 63 scans were exact and counted each file once. They take 3.0 to 3.5 s without a fault. A kill added at most 0.50 s and a pause 0.91, and at most 0.21 s of scanning was redone |
| `slow` | One of 16 workers runs a tenth of the time | The scan takes 1.09 to 1.11 times as long, and 8.4 to 8.6 times without stealing |
| `retention` | A cold query outlives a retention of 2 s, through 431 commits | It was right after 201 s. New reads got `72000` after 2.6 s. 3.5 s after its end, the store held only the live file |
| `metadata` | Each replica in turn is killed, and paused | Nothing failed. The slowest read took 10 ms, and 5 ms without a fault; the slowest commit 1.05 s, and 0.76 s |
| | All three replicas' disks are emptied | All of about 250 commits were there, 1.8 to 2.1 s after the restart |
| | Two replicas are killed, or paused | Reads and writes get `57P03` after at most 9.9 s |
| | The store is killed, or paused | No warm read failed. The slowest took 32 ms |

## Separate hosts

[Each run](three-hundred-a-second.md#the-last-runs) is listed elsewhere. The busiest of 32 hosts had at most 1.16 times
the mean CPU. Four coordinators served 3.5 times as many small queries as one. After a minute at three times the highest
rate, latency was normal within 10 s. The one shape of eight with an exact distinct count took two fifths of the
workers' time. For ten minutes, 32 hosts served 250 a second with a p99 of 0.63 s.

| At about 70% of the highest rate | p99 of the worst 10 s | Refused |
|---|--:|--:|
| A host is paused, cut off or lost, three times each | 1.6 s once, else under 1 s | 0 |
| From 32 to 21, at 70% of their rate | 1.5, 1.3, 0.5 s | 0 |
| And back | 1.6, 2.0, 1.2 s | 0 |
| From 64 to 96 | 1.3, 2.3, 1.7 s | 111, 471, 461 queries |
| Round trips of 10 ms | 2.4 s at first, 0.5 s after 20 s | 7% |

## Overload

All nodes shared four cores of a busy machine, whose speed drifts by a fifth. Every answer was checked.

- **Runaways** (`python -m bench runaways --runs runaways --seed N`): dashboards at 60% of capacity for 32 s, beside two
  runaways or stalled readers a second and a slow worker. In five seeds none failed, and their p99 was 0.9, 1.2, 1.2, 1.6
  and 2.2 times its calm value.
- **Floods** (`--runs flood`, with `--reuse` off and on): distinct queries from 4,000 connections. At five times capacity
  97% and 104% of it was answered, and at twenty times 93% and 94%.
- **Memory** (`python -m bench hard-limit --seed 5`): such traffic for 30 minutes, with writes and 246 kills, pauses and
  resizes. Workers of 256 MB peaked at 1.04 times their flag, and a coordinator of 768 MB at 0.80. Other work shared the
  cores, and 5% of the dashboards were refused, as were 14 tries of writes. 300 writes committed, and none failed.

## Beside DuckDB

Each cell lists three passes in order. [The headline runs](headline.md#the-method-of-these-runs) have the method, and
[the third round](headline.md#third-round) the details and targets.

**The disk filled up in the first pass.** Two loops, marked †, then read gigabytes from the store instead of the cache. It may also be why
eight workers did not finish within 140 s in two passes.

### Dashboards on 200 million sales

`bench unclustered`: 14 shapes in equal shares, on skewed sales in their order of arrival, with 20 million customers, text keys and
unfiltered top tens. Varve was tuned on these queries.

| Set-up | Queries/s | Times DuckDB | p99, s | Memory, GB |
|---|---|---|---|---|
| One worker | 119, 136, 105 | **20, 20, 21** | 0.9, 0.9, 1.6 | 10.4, 12.1, 12.1 |
| One worker of 4 GB, coordinators of 900 MB | 122, 97, 108 | 17, 15, 16 | 0.6, 0.8, 0.7 | 4.1, 4.2, 4.1 |
| Eight workers | 52, then unfinished twice | 7.8 | 3.5 | 22.6 |
| Release 0.1.0, eight workers, nothing beside it | 12, 14, 15 | 1.8, 1.8, 1.5 | 8.6, 8.0, 7.8 | 25.7, 24.6, 25.1 |
| DuckDB, over these twelve loops | 5.1 to 10.1 | | 6.2 to 9.1 | 19.5 to 23.4 |

One query at a time, DuckDB takes 12.1, 11.0 and 9.5 times Varve's CPU as the geometric mean over the shapes, and 4.3, 3.6 and 4.0 times
for Varve's worst.

#### With reuse

An open loop of 30 s from empty coordinators, with one worker, at 20 times DuckDB's rate. It opens 3,000 saved dashboards with sliding
windows, and a fifth of its queries never repeat. A load commits every 2 s, and a dimension changes once. No run at a higher rate finished.

| Queries/s | Median, ms | p99, ms | Refused | Memory, GB |
|---|---|---|---|---|
| 135, 135, 105 | 28, 26, 29 | 552, 247, 203 | 0, 0, 0 | 13.3, 12.4, 12.3 |

### Other schemas

`bench parcels` (parcels) and `bench plays` (a video service's plays) each have 40 queries on 50 million rows, with one
worker. Varve was tuned on each after its first run, so **the first runs are the better guide for a schema of your own**. The geometric
mean of DuckDB's CPU over Varve's was then 2.1 to 2.6 on the third. On the fourth, with a later build, it was 4.35, and 0.33 for the worst
query: one run, on a machine loaded to twice its cores.

| Since tuning | Third schema | Fourth schema |
|---|---|---|
| Queries/s | 613, 532, 79† | 357, 19†, 277 |
| Times DuckDB | 13.8, 13.5, 2.2† | 8.9, 0.4†, 8.4 |
| p99, s | 0.2, 0.2, 3.1† | 0.4, 7.2†, 0.5 |
| Memory, GB | 4.3, 3.1, 2.2†; DuckDB 2.1 | 5.4, 1.5†, 3.5; DuckDB 4.0 |
| DuckDB's CPU over Varve's, one at a time: geometric mean | 6.2, 4.0, 2.7† | 4.8, 1.2†, 4.2 |
| The same, for the worst query | 1.4, 0.6, 0.6† | 0.6, 0.05†, 0.5 |

### TPC-H

`bench tpc` at scale 10: the sum of the 22 queries, each timed once after a checked run, with reuse off and a store without
delay. DuckDB has 12 threads. Varve was tuned on these too.

| Set-up | Varve, s | DuckDB, s | Ratio | The worst query's |
|---|---|---|---|---|
| One worker of 12 threads | 1.2, 1.3, 1.2 | 4.1, 4.4, 4.7 | **3.3, 3.5, 3.8** | 1.2, 1.1, 1.2 |
| Eight workers of two threads | 2.1, 2.1, 1.9 | 4.5, 4.6, 4.9 | 2.2, 2.2, 2.6 | 0.9, 0.8, 1.1 |

### Analysts

On 50 million rows and eight workers, the heavy shapes of `bench analysts` ran 1.3 times as fast as DuckDB in all three passes, the
worst at 0.6, 0.4 and 0.6. Exports ran at 0.7 of its speed; only their numbers of rows were checked.

The rest is from `bench analysts --rows 100000000`, with reuse off. Each figure is from one run, on a machine that other
work had overloaded up to three times.

| Run | Result |
|---|---|
| `--runs alone`: eight heavy shapes, with DuckDB on the same 12 cores | 2.3 times as fast on one worker, and 1.8 on eight |
| Its exports of 10 million rows to a bare socket, against DuckDB's to no file | 0.7 of DuckDB's speed on one worker, and 1.2 on eight, where earlier runs gave 0.7 and 0.8 |
| `--runs beside --seconds 40`: three analysts who never pause, and 150 dashboard queries a second | p99 of 6.1 s and 683 ms; none failed |
| `--runs memory --small-workers 2`: a grouping of 2.8 GB of values and a join of 4.8 GB, on two workers of 256 MB | 27 and 28 s; a worker's peak is 241 MiB |
| Its export of 100 million rows, plain and sorted | The coordinator's peak is 189 and 106 MiB |

`bench tpc --repeats 1` on eight workers: no query took more than 0.85 of DuckDB's time on the same Parquet files, and
all took 1.8 s against 5.8. The coordinator did 3.7% of the work.

All 22 TPC-H queries at scale 10 and all 99 of TPC-DS at scale 1 gave DuckDB's answers on eight workers, with shuffles forced
and not, while a worker was killed or paused (`tests/integration/failures/test_tpc_under_faults.py`).

### The cost of a small query

`bench fixed-cost`: a coordinator spends 0.79, 1.14 and 0.66 ms of CPU on a query of 30 small files, whose shape it knows and
whose constants are new.
