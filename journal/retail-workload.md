# The retail portal, the workload of record

The bar, set beforehand, was that release 0.2.0 (c63fb75) must not hold over 60 queries a second. It held 63 of the first draft, so half the
pages were given long windows. **Now it holds neither 60 nor 30**, in one run each. No lower rate was tried, so the rate that it holds is unknown.

## The problem

Varve had been tuned on dashboards that read few columns. On a prototype of a retailer's portal, which it had not seen, 0.2.0 held
30 queries a second and refused over a third at 100. The mean tile spanned 24 million rows to use half a million. Work on reading
fewer rows needs a fixed workload of that kind, and a baseline from before that work.

## The workload

`python -m bench retail`, in `bench/retail`:

| Part | What it is |
|---|---|
| Data | 200 million sales lines of 120 stores over 487 days, in order of arrival, 2% of them late. Returns, a fiscal calendar, suppliers and a hierarchy of products |
| Users | 12,000, a few far busier than the rest. They open pages of about four tiles |
| Queries | 24 shapes, in the styles of four kinds of BI tool, each with a new comment. Analysts add ad hoc queries and audits of a past version |
| Windows | Half the pages look back 18, 26 or, as often as both together, 52 weeks. The other pages and the analysts take a day to 18 weeks |
| Writes | A load every 1.5 s, a `MERGE` into a past day every 20 s, and a changed dimension row every 30 s |
| A rate holds if | The tiles' p99 is under 1 s in every 10 s, the analysts' is under 10 s, no query fails, and every write commits |

Of the first 300,000 queries of seed 1, 16% repeat a text. The mean query spans 64 million rows, counted as the days in its windows times
the mean lines of a day. Rounded, 50% are for a store, 31% for a supplier, 12% for an area and 7% for the chain, which includes the 1% that are ad hoc.

Every answer is checked for freshness: its version must include each write that was acknowledged before it was sent. Equal queries
must agree between writes. A sample of each shape is computed anew by DuckDB, from the source files and the writes up to its version.

A digest in `tests/integration/cluster/test_retail_workload.py` freezes the SQL that makes the sales and the first 10,000 queries.
It does not cover the other tables or the writes.

## The baseline

An otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB gave Varve 12 cores. One worker had 12 GB of memory and 24 GB of cache,
and the store had 27 ms of latency and 0.5% errors. c63fb75 ran under 28d2097's benchmark, through `VARVE_BINARY`. No later build was measured.

```sh
retail="python -m bench retail --dir DIR --lines 2e8 --cores 12 --checks 40"
$retail --seed 11 --set result_reuse=off --no-writes --warm-up 90 --seconds 45
$retail --seed 12 --rate 60 --warm-up 60 --seconds 240
$retail --seed 13 --rate 30 --warm-up 60 --seconds 240
```

Each ran once, in that order, and the first also loaded the data. The cluster was restarted between them and kept its disk cache, which had
seen only other seeds. The 40 answers of each run that were computed anew agreed, all answers were fresh, and no query failed after a warm-up.

| Run | Queries/s | Held | Cores busy | Worker's CPU, ms a query | Coordinator's | Tiles' worst p99, s | Analysts' p99, s | Memory, GB | From the store, MB |
|---|---|---|---|---|---|---|---|---|---|
| Closed loop: 24 clients, no reuse, no writes | 68.4 | No | 7.9 | 107.8 | 5.98 | 7.93 | 45.19 | 11.6 | 1,002 |
| 60 a second, with the writes | 60.7 | No | 7.5 | 108.4 | 13.71 | 8.39 | 4.01 | 12.1 | 856 |
| 30 a second, with the writes | 31.5 | No | 4.4 | 122.8 | 14.70 | 2.31 | 0.90 | 11.7 | 756 |

Both open loops kept up with their rate, and missed only the tiles' p99. Each committed all its 200 loads, 15 corrections and 10 changes of a
dimension. Their median and longest times, in seconds:

| Rate asked | Load | Correction | Dimension |
|---|---|---|---|
| 60 | 0.30, 0.88 | 2.49, 4.41 | 0.36, 0.86 |
| 30 | 0.29, 0.57 | 2.20, 4.06 | 0.29, 0.77 |

The benchmark gives no CPU by shape. These are each run's three shapes with the highest median latency, as the median and the p99 in ms:

| Shape | Closed loop | 60 a second | 30 a second |
|---|---|---|---|
| Roll-up against last year | 49 and 26,919 | 134 and 5,035 | 96 and 916 |
| A year's weeks | 49 and 14,016 | 133 and 3,984 | 94 and 1,103 |
| Totals against last year | | 119 and 2,682 | 103 and 1,416 |
| Ad hoc | 51 and 45,189 | | |

What these runs leave open:

- **The spread.** The first draft's closed loop ranged from 168 to 275 a second over three seeds, and this one lasted only 45 s.
- **How often the tiles miss.** One bad stretch of 10 s in the 24 fails a run, and only the worst was recorded.
- **Why they miss.** On average, a third or more of the cores were idle. Each run still read 0.8 to 1 GB from the store, after a warm-up shorter
  than the default 150 s, so a cache that was still filling may be part of it.
- **Reuse.** Runs this short repeat only 1 to 2% of their texts.

## The first draft, dropped as too easy

It had no long windows: 14% of 300,000 queries repeated a text, and the mean query spanned 24 million rows by the count above. On the same kind
of machine, c63fb75 took turns with 69978b9, which has bug fixes and no speed work. Both ran under 69978b9's benchmark, each with its own `--cluster`.

```sh
retail="python -m bench retail --dir DIR --cluster NAME --lines 2e8 --seed N --checks 50"
$retail --cold --set result_reuse=off --no-writes --warm-up 90 --seconds 30
$retail --rate RATE --warm-up 45 --seconds 90    # Only c63fb75.
```

The source files take 5.3 GB. c63fb75 loaded them in 102 s and 69978b9 in 115 s, once each. All 450 answers that were computed anew
agreed, all answers were fresh, and no query failed after a warm-up.

### Closed loop: 24 clients, no reuse, no writes

| Seed | Commit | Queries/s | Cores busy | Worker's CPU, ms a query | Coordinator's | Tiles' worst p99, s | Analysts' p99, s | Memory, GB | From the store, MB |
|---|---|---|---|---|---|---|---|---|---|
| 1 | c63fb75 | 168.3 | 7.6 | 40.1 | 4.30 | 0.23 | 25.6 | 10.1 | 301 |
| 1 | 69978b9 | 174.9 | 7.9 | 39.9 | 4.63 | 0.14 | 28.4 | 10.4 | 258 |
| 2 | c63fb75 | 198.7 | 8.6 | 38.6 | 4.36 | 0.20 | 26.9 | 8.9 | 354 |
| 2 | 69978b9 | 195.6 | 8.9 | 39.9 | 4.77 | 0.47 | 20.7 | 9.5 | 426 |
| 3 | c63fb75 | 274.5 | 10.0 | 31.4 | 4.42 | 0.38 | 5.8 | 9.4 | 364 |
| 3 | 69978b9 | 224.8 | 9.1 | 35.1 | 4.69 | 0.32 | 8.2 | 9.2 | 259 |

The medians are 198.7 and 195.6, far closer than the runs of either commit. Seed by seed, 69978b9 has 1.04, 0.98 and 0.82 times the rate.
So 30 s is too short to show or rule out a loss of a tenth. The coordinator's CPU is steadier, and **rose by 6 to 9% in each pair**.
The cause was not looked for.

From an empty cache, the tiles' p99 was 27 to 32 s in the first 10 s, and took 60 to 80 s to fall below 1 s.

### Open loop of c63fb75: defaults, with the writes

| Seed | Rate asked | Answered | Held | Cores busy | Worker's CPU, ms a query | Coordinator's | Tiles' worst p99, s | Analysts' p99, s | Memory, GB | From the store, MB |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 30 | 31.1 | Yes | 2.5 | 70.1 | 9.08 | 0.42 | 1.75 | 7.3 | 263 |
| 3 | 45 | 45.1 | Yes | 2.9 | 54.8 | 8.72 | 0.36 | 0.39 | 7.2 | 232 |
| 2 | 60 | 63.4 | Yes | 3.8 | 52.3 | 7.33 | 0.34 | 0.47 | 7.6 | 409 |

Each run committed all its 90 loads, 6 corrections and 4 changes of a dimension. Their median and longest times, in seconds:

| Rate asked | Load | Correction | Dimension |
|---|---|---|---|
| 30 | 0.29, 0.63 | 2.62, 3.13 | 0.35, 0.39 |
| 45 | 0.28, 0.66 | 2.43, 2.69 | 0.34, 0.48 |
| 60 | 0.30, 0.78 | 2.15, 2.94 | 0.23, 0.41 |

Two things flatter these runs. They lasted 90 s instead of the default five minutes. And each followed the closed loop of the same seed:
the cluster was restarted, but its disk cache had seen the same queries. On the other hand, at most 2% repeated a text.

### The wrong guess

The rates were chosen to bracket a limit near 30 a second, because a query spans as many rows as the prototype's. But the closed loop gives
168 to 275 a second where the prototype gave 97 to 117, and a query takes 36 to 45 ms of CPU where the prototype's took about 70. Rows spanned
do not settle the cost. With 63 a second held on 3.8 of 12 cores, the draft missed the bar, and no higher rate was tried.

Long windows span 2.7 times the rows. At 60 a second, the worker's CPU for a query went from 52 to 108 ms, though the seeds and the lengths
of the two runs also differ.

## What it still lacks

No figure here uses `--dsns`, `--peer` or `--resize`. The only peer is DuckDB; ClickHouse is missing.
