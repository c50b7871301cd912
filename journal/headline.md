# The headline figures against their targets

## Problem

The kernels and reuse were tuned on a machine whose other cores were overloaded. Commit `41595eb` was therefore run three
times on an idle one, on new seeds, alternating with the [baseline](baseline.md). The method and the figures are in
[the dashboards of 0.1.0](dashboards-of-0.1.0.md). These three runs were the only ones made.

## Outcome

| Target | Measured | Verdict |
|---|---|---|
| Reuse off: 3 times the best peer | 3.5, 3.4, 3.6 | Met |
| No shape slower than the peer alone | One store's trend: 3.30, 3.50, 3.16 ms against 3.29, 3.18, 3.42. The other seven are 1.7 to 16 times as fast | Missed narrowly: a tie, and 10% behind in one run |
| Reuse on: 20 times the peer, p99 under 1 s | 26, 21, 21 times, with 204, 294, 210 ms | Met, on warm caches |
| At 300 a second, p99 under 100 ms | 91, 83, 141 ms | Missed in one run of three |
| Storm, p99 under 1 s, reuse on | 38, 27, 39 ms | Met |
| The same, reuse off | 284 ms, 3.6% refused, 708 ms | Missed in one run of three |
| A repeat under 1 ms | 0.51, 0.47, 0.43 ms | Met |

None of the misses was profiled, so the causes below are guesses.

- **300 a second has a worse p99 than 1,000** in every run. It goes first, so it pays for filling the reuse caches.
- **The storm that refused queries** came right after the other six shapes, with only 3 s of the main shapes to warm up
  again; in the other runs it came before them. But the third run was close too: its clients fell 30 ms behind their
  schedule at p99. The closed loop that sets the rate has no loads, no bursts, and 8 workers on the cores instead of 12.
- **The storm with reuse on runs at 70% of the highest rate tried,** not of the highest that holds. At 2,500 a second
  half of the cores were idle, so 70% of the true capacity would be a harder test.

## Noise

The machine waited for its host's CPUs for 35, 19 and 50 s in all during the three runs, which took 308, 378 and 385 s, and
for 15, 4 and 1 s during the baseline's, of about 35 s. Varve's capacity ranged over 27% and DuckDB's over 26%, but their
ratio only over 7%. So quote ratios from within one run. The baseline's seeds were 930931, 9212 and 6123.

A short script called the scenarios of `bench/scenarios.py` in turn, so that the storm with reuse off and the other shapes
could follow on the same cluster, and take their rates from the same run. The first run had no time left for the other
shapes. The workers' disk caches were kept from one run to the next; the processes were restarted.

## Second round

The commit "Satisfy clang-tidy in the load simulator" and release 0.1.0 (`3b23f25`) took turns three times on an idle machine,
with the seeds 48019, 55938 and 63857. These were the only runs. [docs/performance.md](../docs/performance.md) has the method.
For lack of time `bench.wide` had 60 million sales and 6 million customers instead of 200 and 20 million, loops took 8 s, and two
benchmarks always ran side by side on 16 cores each. The baseline, ClickHouse, analysts, exports and runaways were not run.

| Target | Measured | Verdict |
|---|---|---|
| Reuse off, one worker: 6 times DuckDB | 9.4, 9.8, 8.4 | Met, at this size |
| The same with eight | 7.5, 7.0, 4.6 | Missed in one run of three |
| 4 times within 6 GB | 8.4, 11.6, 8.2, at a peak of 4.1 GB | Met |
| No shape takes more CPU than in DuckDB | `top_searches` takes 2.9, 2.3, 2.2 times as much | Missed by one shape of 14 |
| Third schema, first run: geometric mean of 4 | 2.10, 2.55, 2.14 | Missed |
| Reuse from empty: 20 times, nothing refused | 295 of 15,992 refused; 10 times holds | Missed |
| TPC-H: twice DuckDB | 1.82, 1.90, 1.77 with one worker; 0.87, 1.01, 1.13 with eight | Missed |
| TPC-H no slower than 0.1.0 | 5.0, 4.8, 4.6 s against 7.1, 6.9, 5.7, with eight workers | Met |
| A coordinator under 1 ms | 0.76, 0.59, 0.73 ms | Met |
| The heaviest shapes within twice their roofline | `top_searches`: 270 to 293 ms against [7](many-groups.md#rooflines); the others were not recorded | Missed |

### Closed loops

Varve's figures come first, then those of DuckDB's loop just before.

| Set-up | Queries/s | Median, ms | p99, ms | Peak GB | Workers' cores | Store reads, MB |
|---|---|---|---|---|---|---|
| One worker | 222.5, 246.2, 213.5 | 77, 68, 81 | 546, 500, 553 | 4.04, 4.14, 4.07 | 10.2, 10.4, 10.1 | 0 |
| DuckDB | 23.6, 25.1, 25.4 | 304, 317, 326 | 2,290, 2,054, 2,028 | 7.23, 7.14, 7.30 | | |
| Flags of 5.8 GB | 222.6, 325.0, 222.2 | 75, 52, 75 | 522, 330, 541 | 3.67, 4.09, 3.78 | 10.3, 10.4, 10.4 | 0 |
| DuckDB | 26.6, 27.9, 27.2 | 263, 263, 240 | 1,986, 2,033, 2,049 | 7.38, 6.90, 7.25 | | |
| Eight workers | 187.6, 183.6, 131.5 | 95, 112, 163 | 524, 409, 452 | 7.92, 8.78, 7.75 | 9.8, 8.4, 7.4 | 7, 4, 10 |
| DuckDB | 25.0, 26.4, 28.5 | 277, 279, 270 | 2,115, 1,978, 1,875 | 6.87, 7.00, 7.20 | | |
| 0.1.0, eight workers | 43.9, 25.4, 33.8 | 183, 339, 211 | 3,056, 4,321, 3,479 | 12.84, 6.25, 9.11 | 9.9, 9.9, 9.8 | 0, 469, 5 |
| DuckDB | 26.4, 29.2, 32.0 | 274, 264, 204 | 2,044, 1,767, 1,828 | 7.06, 7.10, 7.03 | | |
| Third schema | 80.5, 100.2, 79.5 | 63, 65, 57 | 2,214, 2,442, 5,518 | 6.58, 5.62, 7.15 | 10.4, 10.5, 10.4 | 0 |
| DuckDB | 38.0, 38.8, 37.1 | 114, 119, 123 | 2,207, 2,166, 2,118 | 2.01, 2.06, 2.04 | | |

The memory target asks little here: with default flags Varve stayed under 4.2 GB too. Nothing was profiled, so causes are guesses.

- **The disk was nearly full,** with 4 to 17 GB free of 252, because ten loaded clusters were kept. Workers may have dropped cached
  files for that reason, which would explain the store reads of the eight-worker runs. 0.1.0's second run is probably too low.
- **Eight workers left 2 to 4 cores idle,** most in the run that read most from the store.
- **One loop gave 325 a second** where its five like ones gave 214 to 246. Treat it as an outlier.
- The machine waited for its host's CPUs for 60 to 80 s in all during each pass of 160 s that held the default one-worker, eight-worker,
  third-schema and reuse runs, and for 19 s during each of 110 s that held the rest.

### The worst shapes, one query at a time

CPU in ms. The geometric mean of DuckDB's over Varve's was 3.77, 4.17 and 4.37 on `bench.wide`. The third schema had run once
before, on 100,000 rows, to see that it starts; nothing was changed for it.

| Schema | Shape | Varve | DuckDB |
|---|---|---|---|
| Wide | `top_searches` | 293, 270, 283 | 101, 119, 126 |
| Wide | `hourly_revenue` | 6.6, 6.5, 6.0 | 10.6, 10.5, 11.7 |
| Wide | `top_products` | 20, 18, 26 | 34, 36, 40 |
| Third | `shipper_sizes` | 194, 155, 177 | 75, 73, 67 |
| Third | `industry_weeks` | 449, 448, 468 | 252, 296, 256 |
| Third | `busiest_lanes` | 74, 82, 87 | 48, 49, 50 |
| Third | `active_shippers` | 404, 349, 373 | 271, 273, 286 |
| Third | `damage_notes` | 163, 149, 165 | 109, 126, 122 |

### Reuse from empty

One run of 30 s at each rate, which is a multiple of the better of two DuckDB loops in the same run. 500 answers of each were checked.

| Queries/s | New texts | Median, p99, slowest, ms | Refused | Cores: coordinators, worker | p99 delay in sending, ms |
|--:|--:|---|--:|---|--:|
| 129 | 42% | 13, 195, 484 | 0 | 0.7, 3.0 | 2 |
| 293 | 40% | 9, 229, 1,035 | 0 | 1.3, 5.2 | 2 |
| 533 | 35% | 35 at the median | 295, as the queue was full | 2.5, 7.8 | 231 |

### TPC-H at scale 10

| Set-up | Sum, ms | DuckDB's | Varve's CPU, s | The coordinator's, ms |
|---|---|---|---|---|
| One worker of 12 threads | 2,889, 2,505, 2,834 | 5,268, 4,752, 5,011 | 20.6, 18.0, 19.8 | 360, 310, 370 |
| Eight of 2 | 5,043, 4,792, 4,550 | 4,400, 4,854, 5,142 | 34.1, 32.7, 29.7 | 460, 470, 520 |
| 0.1.0, eight of 2 | 7,123, 6,922, 5,748 | 5,753, 4,947, 4,737 | 48.4, 55.1, 43.7 | 740, 730, 690 |

With one worker, two queries lost to DuckDB in every run: Q18 (695, 630, 627 ms against 475, 455, 449) and Q16 (168, 163, 176 against
159, 155, 155). With eight, none lost to 0.1.0 in every run, but Q14, Q15, Q16 and Q18 did in two. 0.1.0 took only 3.9 to 4.5 s
[when first measured](figures-of-0.1.0.md#tpc-h), as a median of repeats, so compare within these runs only.

### Fixed cost

One coordinator on one core served 1,254, 1,695 and 1,342 queries a second. Each cost the worker 2.30, 1.99 and 2.41 ms of CPU,
and the replicas 0.12, 0.09 and 0.12. 500 answers of each run were checked.
