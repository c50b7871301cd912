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

## The second run, with the kernels of commit c61f4bf

In between, the kernels gained a small index of a filtered side's passing keys, prefetching of key bytes, and a sieve for
a filter beyond a left join. The queries have new parameters: `--seed 2`.

| Closed loop | Queries a second | Median | p99 | Peak memory |
|---|--:|--:|--:|--:|
| DuckDB, round 1 | 34.5 | 159 ms | 2,697 ms | 1.7 GB |
| Varve, round 1 | 119.8 | 162 ms | 698 ms | 13.8 GB |
| DuckDB, round 2 | 34.5 | 156 ms | 2,699 ms | 1.7 GB |
| Varve, round 2 | 106.4 | 178 ms | 805 ms | 14.2 GB |

That is **3.5 and 3.1 times** the peer, again with every answer right. Varve's own rate rose by a tenth, which two rounds of
15 s cannot tell from noise, and the peer's fell by 7%. By CPU time alone it is 3.0 times as fast over all 30, and 2.0 times
without the two that truncate dates, but the peer's total was also 22% higher than in the first run. The clear gains are
`poorly_rated_drivers` and `payment_mix`. Alone, `poorly_rated_drivers`, `campaign_search` and `wait_percentiles` still use
1.4 to 1.5 times the peer's CPU.

| Query | Varve, ms | Its CPU, ms | DuckDB, ms | Its CPU, ms |
|---|--:|--:|--:|--:|
| `weekly_by_market` | 51 | 406 | 1238 | 1226 |
| `driver_cohorts` | 41 | 378 | 381 | 462 |
| `poorly_rated_drivers` | 54 | 371 | 226 | 249 |
| `airport_routes` | 41 | 241 | 330 | 339 |
| `fleet_scorecard` | 73 | 224 | 573 | 574 |
| `campaign_search` | 32 | 182 | 121 | 131 |
| `payment_mix` | 32 | 179 | 1567 | 1890 |
| `campaign_channels` | 27 | 138 | 337 | 381 |
| `top_drivers` | 28 | 96 | 317 | 323 |
| `distance_histogram` | 17 | 85 | 131 | 151 |
| `weekend_subtotals` | 21 | 81 | 289 | 303 |
| `month_on_month` | 24 | 75 | 251 | 270 |
| `moving_average` | 18 | 65 | 179 | 176 |
| `supply_and_demand` | 33 | 65 | 112 | 127 |
| `completion_by_city` | 24 | 64 | 143 | 167 |
| `local_hour_heatmap` | 15 | 64 | 78 | 88 |
| `rider_frequency` | 24 | 59 | 74 | 83 |
| `daily_active_riders` | 26 | 59 | 173 | 157 |
| `wait_percentiles` | 20 | 52 | 34 | 38 |
| `daily_bookings` | 13 | 49 | 1891 | 1857 |
| `surge_tiers` | 15 | 39 | 160 | 162 |
| `week_on_week` | 14 | 32 | 49 | 57 |
| `slower_than_average` | 16 | 31 | 44 | 48 |
| `top_zones_per_city` | 16 | 31 | 58 | 64 |
| `median_fare` | 14 | 28 | 30 | 32 |
| `dearest_trips` | 11 | 24 | 60 | 59 |
| `cancel_reasons` | 9 | 23 | 82 | 83 |
| `headline_numbers` | 11 | 23 | 70 | 68 |
| `requests_by_5_minutes` | 13 | 19 | 21 | 20 |
| `release_health` | 8 | 15 | 22 | 31 |
| All | 742 | 3199 | 9044 | 9617 |

Not tried: keeping the map from a row group's dictionary to a dimension's rows across queries, and collapsing a snowflake
into one look-up, which is what `weekly_by_market` spends its time on.
