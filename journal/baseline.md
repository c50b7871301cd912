# The baseline

Commit `07280d3c2c2dd7f51f57ba714a723d3ee9d26a16`, tagged `baseline`, is the first whole Varve. Later speed is measured
against it. It has stealing, but no handover, admission control, scan-ready cache, shared joins or reuse. Six rare wrong
answers and crashes inherited from DuckDB were fixed after it ([differential-testing.md](differential-testing.md)); none
touches the benchmark's queries.

## Its figures

200 million rows, 8 workers, 2 coordinators, 12 pinned cores of an idle 32-core AMD EPYC virtual machine, a store with
27 ms latency and 0.5% errors. The method is in [the dashboards of 0.1.0](dashboards-of-0.1.0.md), except that runs took 20 s
and the storm 40 s, without a pause. DuckDB on Parquet was handed only the days' files. Every answer was right.

| Query seed | 144140 | 741921 | 849852 | 706397 |
|---|--:|--:|--:|--:|
| Varve, closed loop, queries/s | 67.5 | 54.5 | 67.4 | 44.4 |
| DuckDB 1.5.1 on Parquet | 29.1 | 27.2 | 30.5 | 18.6 |
| DuckDB 1.5.1, own storage | 111.5 | 117.2 | 111.7 | 85.7 |
| Varve's p99 in that loop, s | 1.1 | 1.3 | 1.1 | 1.6 |
| DuckDB's on Parquet | 1.4 | 1.6 | 1.3 | 2.3 |
| DuckDB's on its own storage | 0.5 | 0.4 | 0.5 | 0.5 |
| Varve's store reads in that loop, MB | 0 | 0 | 0 | 0.42 |
| Open loop at 30/s with loads, p99 ms | 2,048 | 1,168 | 1,858 | 2,412 |
| Its median, ms | 167 | 177 | 235 | 342 |
| That run again, p99 s | 1.1 | 1.2 | 1.0 | 1.3 |
| Its median, ms | 180 | 213 | 150 | 210 |
| The same with a resize to 12 and a kill, p99 ms | 1,383 | 1,277 | 1,148 | 7,079 |
| Its median, ms | 222 | 224 | 167 | 485 |
| Store reads in that run, MB | 185 | 188 | 172 | 177 |
| Seconds that the machine waited for its host's CPUs | 4 | 19 | 21 | 150 |

Varve's peak memory was 5.2-5.6 GB in the closed loop, 5.8-6.9 in the open loop and 8.6-12.0 with the resize. DuckDB's was
0.9-1.0 GB on Parquet and 1.4 on its own storage. In the last run with a resize, the client fell 1.7 s behind its schedule.

Six runs were planned; the time allowed four. The 0.42 MB of the last run was not traced. A thief that waits 400 ms for a
file's owner goes to the store itself, which a starved host makes likely.

Workers took 11.0-11.2 of the 12 cores, the coordinators 0.6 and the replicas 0.02. So the gap to DuckDB's own storage is
in scanning and joining, not in messages or metadata.

All 22 TPC-H queries give the published answers at scale 1. Of the 47 public Parquet test files, the 44 that DuckDB reads
load and read back equal, and the other three are refused.

## What building the benchmark taught

**The first full-size run gave a wrong answer** that the same benchmark on 400,000 rows had passed minutes before. The
scanner wrote a NULL into a mask that it shared with a Parquet dictionary ([scanner.md](scanner.md)), which takes two
filtered columns and large row groups, and showed in only a quarter of the runs of one query. That led to the generator of
random queries.

**One shape flattered us.** Distinct customers by channel was first written over all stores. DuckDB spent three quarters
of its time on it, and Varve has a special path for integer sets:

| Distinct customers | Varve | DuckDB on Parquet | DuckDB, own storage |
|---|--:|--:|--:|
| Over all stores, queries/s of the whole mix | 50 | 16 | 30 |
| In one region | 60, 66 | 22, 19 | 86, 76 |

Both rows are 15 s runs on a busy host. The second reproduces the peers' rates in the feasibility trial (18-19 and
86-94), and puts Varve behind the best peer instead of ahead. It is the one kept.

**Peers need a process of their own.** At first they shared one with the oracle, and were charged its 10 GB.

**The load needs scratch disk.** Sorting the year in one load took 22 GB at the coordinator, and filled a disk once.

## Against 75cb6110

Each commit ran its own copy of the dashboards' benchmark, in turns on an idle machine: 100 million rows, 8 workers and 2 coordinators on 12
cores, no reuse, a closed loop of 20 s. Every answer was checked, and right. The clusters were kept from turn to turn.

| | Queries/s | p99, ms | Cores busy |
|---|---|---|---|
| The baseline | 116, 121, 128 | 640, 603, 576 | 11.8, 11.8, 11.8 |
| 75cb6110 | 1,607, 2,135, 2,057 | 70, 41, 42 | 11.0, 10.4, 10.5 |
