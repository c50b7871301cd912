# Does the speed carry over to a second schema?

## Problem

The kernels were tuned on retail sales: dense integer keys, decimals, and rows sorted by date and store. The target is
twice DuckDB's queries a second on a schema and queries that they have never met.

## The test

`bench/second_schema` was written without reading the kernels' code or page, and without an `EXPLAIN`.

- **Data.** 50 million ride-hailing trips over 180 days, in 19 files of about 105 MB, without `cluster_by`. Rows come in
  the order in which they were reported, so `requested_at` is only roughly in order, and 0.2% are up to two days late.
  Keys are text (4,800 zones, 150,000 drivers) or sparse 62-bit numbers (riders, campaigns), and Zipf-skewed. There are
  time zones, doubles, booleans and many NULLs, a calendar, and a snowflake of zones, cities and countries.
- **Queries.** 30 shapes with random parameters and windows of 1 to 90 days, in equal shares, with reuse off.
- **Peer.** DuckDB 1.5.1 on its own storage, in the same order, with one thread and one connection for each core. Every
  answer of Varve's is compared with it, doubles to nine digits. ClickHouse is left out, since the queries
  would have to be written again in its dialect.

Each has 12 pinned cores of a shared AMD EPYC host, whose other 20 cores were overloaded. Varve runs 8 workers and 2
coordinators: `python -m bench.second_schema --seconds 15 --rounds 2`.

## The first run, at commit 9bc1f02

| Closed loop | Queries a second | Median | p99 | Peak memory |
|---|--:|--:|--:|--:|
| DuckDB, round 1 | 34.9 | 163 ms | 2,596 ms | 1.7 GB |
| Varve, round 1 | 93.3 | 174 ms | 1,704 ms | 12.8 GB |
| DuckDB, round 2 | 39.5 | 144 ms | 2,333 ms | 1.7 GB |
| Varve, round 2 | 112.3 | 159 ms | 1,093 ms | 13.3 GB |

That is **2.7 and 2.8 times** the peer, with every answer right. Varve has 24 clients and the peer 12. All 30 queries took
the fused path, one of them only for its look-ups.

One query at a time: the median latency and the mean CPU time of five. Varve spreads a query over its cores and the peer
does not, so CPU time is the fair comparison.

| Query | Varve, ms | Its CPU, ms | DuckDB, ms | Its CPU, ms |
|---|--:|--:|--:|--:|
| `poorly_rated_drivers` | 124 | 1094 | 217 | 256 |
| `driver_cohorts` | 56 | 463 | 330 | 350 |
| `weekly_by_market` | 60 | 425 | 953 | 1032 |
| `payment_mix` | 52 | 385 | 1477 | 1599 |
| `fleet_scorecard` | 74 | 287 | 353 | 386 |
| `airport_routes` | 50 | 277 | 233 | 285 |
| `campaign_search` | 33 | 172 | 113 | 110 |
| `campaign_channels` | 31 | 132 | 335 | 349 |
| `top_drivers` | 27 | 100 | 332 | 324 |
| `weekend_subtotals` | 23 | 77 | 259 | 269 |
| `moving_average` | 22 | 73 | 141 | 167 |
| `month_on_month` | 22 | 69 | 259 | 255 |
| `supply_and_demand` | 30 | 64 | 89 | 99 |
| `rider_frequency` | 18 | 62 | 72 | 70 |
| `distance_histogram` | 15 | 61 | 104 | 105 |
| `daily_active_riders` | 28 | 59 | 162 | 161 |
| `completion_by_city` | 21 | 58 | 135 | 152 |
| `wait_percentiles` | 21 | 56 | 38 | 35 |
| `daily_bookings` | 13 | 44 | 894 | 1227 |
| `local_hour_heatmap` | 12 | 42 | 63 | 65 |
| `surge_tiers` | 15 | 41 | 146 | 141 |
| `slower_than_average` | 17 | 31 | 39 | 41 |
| `top_zones_per_city` | 16 | 31 | 52 | 57 |
| `week_on_week` | 10 | 27 | 40 | 44 |
| `median_fare` | 14 | 26 | 26 | 27 |
| `dearest_trips` | 12 | 21 | 58 | 60 |
| `cancel_reasons` | 7 | 21 | 63 | 67 |
| `headline_numbers` | 11 | 21 | 60 | 62 |
| `requests_by_5_minutes` | 12 | 18 | 16 | 18 |
| `release_health` | 9 | 15 | 45 | 35 |
| All | 857 | 4251 | 7105 | 7851 |

## What it showed

- **A third of the peer's time is two queries.** `daily_bookings` and `payment_mix` truncate a `TIMESTAMPTZ`, which
  DuckDB does through ICU for each row, and the kernels once for each day. By the CPU times above, Varve is 1.85 times as
  fast over all 30, and **1.3 times** over the other 28.
- **Text keys with many values were the weak point.** `poorly_rated_drivers` took four times the peer's CPU. A row group
  holds tens of thousands of drivers, so looking up each dictionary entry once spares little: `memcmp` took 41% of the
  workers' time, reading the dictionary 20%, and the hash table 20%.
- **A query alone costs more CPU than under load:** 142 ms on average, against 104 to 118 ms in the closed loop.
- **Memory is eight times the peer's,** as each worker may use a sixteenth of the host's 125 GB.
