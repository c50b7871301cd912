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
with the seeds 48019, 55938 and 63857. These were the only runs. [The last section](#the-method-of-these-runs) has the method.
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

## Third round

The commit "Script the headline figures" and release 0.1.0 (`3b23f25`) took turns three times on an idle machine, through
`bench/headline.sh`. The seeds were 13912, 7910 and 132, and 16369, 13063 and 32755 for 0.1.0; TPC-H and the fixed cost take none. These
were the only runs. [The last section](#the-method-of-these-runs) has the method. `bench.wide` had its full size. Checking every answer
of a loop would have taken 15 times as long as the loop, so samples were checked: 300 with one worker and on the other schemas, 150 with
eight workers or within 6 GB, 500 with reuse and for the fixed cost, 50 for 0.1.0. No loop that finished had a failed query or a wrong
answer. The baseline and ClickHouse were not run. A few fixes of wrong answers landed after this commit.

| Target | Measured | Verdict |
|---|---|---|
| Reuse off, one worker: 6 times DuckDB | 20.5, 20.2, 20.6 | Met |
| The same with eight | 7.8; the other two runs did not finish | Met in one run of three, so not shown |
| 4 times within 6 GB | 17.2, 14.9, 15.9, at a peak of 4.2 GB | Met |
| No shape takes more CPU than in DuckDB | For the worst, DuckDB takes 4.3, 3.6, 4.0 times Varve's | Met on `bench.wide`; not on the other schemas |
| An unseen schema's first run: geometric mean of 4 | Third: 2.1 to 2.6, in the second round. Fourth: 4.35, worst 0.33 | Missed on the third; met on the fourth, in one run on a busy machine |
| Reuse from empty: 20 times, p99 under 1 s, nothing refused | p99 of 552, 247, 203 ms; none refused | Met, but see below |
| TPC-H: twice DuckDB | 3.32, 3.46, 3.82 with one worker; 2.16, 2.15, 2.55 with eight | Met |
| Analysts: twice DuckDB | 1.30, 1.27, 1.30, with eight workers on 50 million rows | Missed |
| Exports as fast as DuckDB's | 0.71, 0.71, 0.73, likewise | Missed |
| A coordinator under 1 ms | 0.79, 1.14, 0.66 ms | Missed in one run of three |
| The heaviest shapes within twice their roofline | `best_customers`: 309 to 436 ms against 27; `top_searches`: 88 to 148 against 23 | Missed |

The [rooflines](many-groups.md#rooflines) are scaled from 60 to 200 million rows. `best_sellers` is at 2.4 to 3.3 times its own, and
`distinct_customers` at 1.9 to 3.3.

**What was tuned.** `bench.wide` and TPC-H were tuned on. The third schema has been since its first run. The fourth schema's only untuned
run was of the commit "Keep partial results only where merging them is cheaper than scanning", one query at a time, on a machine loaded to
twice its cores; its slow kinds of query were mended afterwards. So no figure below is of unseen queries.

### What went wrong, and the noise

Nothing was profiled and only a summary of each pass was kept, so causes are guesses.

- **The disk filled up again.** 33 GB were free before the first pass, and 3 to 5 GB after each. The source files were in memory this
  time, but the sizes allowed to the caches of the seven clusters added up to more than the disk. Next time, measure what a pass adds.
- **Two loops ran from the store:** the fourth schema's second, which read 4.6 GB and lost to DuckDB, and the third schema's third, which
  read 2.4 GB. Their workers probably gave up cached files for the full disk.
- **Eight workers did not finish in the second and third passes.** DuckDB's loop was printed; Varve's loop and its check were not
  done 140 s after the start, where the whole first run took 92 s. The full disk may be the cause, but 0.1.0 finished on it each time. **A
  fault in Varve is not ruled out.** The first run already had a p99 of 3.5 s, and twice one worker's memory.
- **Reuse at 30 times has no figure.** It came last, and the pass's limit of 465 s ended it each time.
- **DuckDB's loops hold only 51 to 101 queries,** of up to 9 s. It gave 5.1 to 7.1 a second beside another benchmark, and 6.5 to 10.1 in the
  passes of 0.1.0, with nothing beside it. Against its best loop of all, one worker is 10 to 13 times as fast, and eight 5.2.
- **20 times asks little of reuse at this size:** Varve serves about as much with reuse off. The rate came from the better of the two
  DuckDB loops before it. Against the third loop of the same pass it is 19, 21 and 15 times.
- The machine waited for its host's CPUs for 2, 2 and 51 s during the passes, of 470 s each. Both engines were slower on `bench.wide` in the third.

### Closed loops of the third round

Varve's figures come first, then those of DuckDB's loop just before. A dash is a run that did not finish.

| Set-up | Queries/s | Median, ms | p99, ms | Peak GB | Store reads, MB |
|---|---|---|---|---|---|
| One worker | 118.7, 135.6, 104.9 | 143, 122, 133 | 880, 902, 1,570 | 10.39, 12.10, 12.08 | 0 |
| DuckDB | 5.8, 6.7, 5.1 | 716, 576, 986 | 8,358, 8,172, 8,762 | 19.50, 23.43, 20.66 | |
| Flags of 5.8 GB | 122.4, 97.0, 108.2 | 166, 203, 191 | 619, 849, 746 | 4.12, 4.19, 4.08 | 0 |
| DuckDB | 7.1, 6.5, 6.8 | 713, 629, 735 | 8,765, 7,566, 9,070 | 19.51, 22.52, 21.88 | |
| Eight workers | 52.3, -, - | 210 | 3,498 | 22.58 | 79 |
| DuckDB | 6.7, 6.7, 5.2 | 697, 595, 942 | 9,006, 7,829, 8,823 | 19.72, 23.27, 20.85 | |
| 0.1.0, eight workers | 11.5, 13.9, 15.2 | 359, 218, 88 | 8,607, 7,997, 7,767 | 25.68, 24.64, 25.09 | 186, 0, 74 |
| DuckDB | 6.5, 7.7, 10.1 | 579, 599, 547 | 7,800, 6,231, 6,620 | 20.57, 22.98, 21.71 | |
| Third schema | 613.3, 532.0, 78.7 | 30, 34, 118 | 157, 176, 3,097 | 4.33, 3.12, 2.17 | 0, 0, 2,447 |
| DuckDB | 44.6, 39.4, 35.6 | 104, 108, 140 | 1,911, 2,182, 2,509 | 2.04, 2.07, 2.13 | |
| Fourth schema | 356.7, 18.9, 277.1 | 44, 159, 58 | 428, 7,210, 526 | 5.37, 1.49, 3.53 | 0, 4,647, 106 |
| DuckDB | 40.2, 43.1, 32.9 | 135, 126, 162 | 1,543, 1,429, 2,022 | 4.02, 4.16, 3.89 | |

The open loops with reuse, at 135, 135 and 105 a second, had medians of 28, 26 and 29 ms and peaks of 13.33, 12.42 and 12.32 GB. They read
nothing from the store, and their clients were at most 1.6 ms late at p99.

### CPU, one query at a time

In ms, with one worker. DuckDB has one thread here, so latencies are not compared. The geometric mean of DuckDB's over Varve's was 12.07,
10.99 and 9.51 on `bench.wide`; 6.21, 4.01 and 2.72 on the third schema; and 4.80, 1.17 and 4.20 on the fourth.

| Shape of `bench.wide` | Varve | DuckDB |
|---|---|---|
| `region_by_channel` | 58, 70, 82 | 252, 251, 330 |
| `top_searches` | 88, 110, 148 | 488, 499, 629 |
| `store_trend` | 21, 19, 25 | 119, 119, 116 |
| `top_products` | 13, 14, 27 | 97, 99, 135 |
| `top_brands` | 40, 39, 70 | 314, 315, 289 |
| `hourly_revenue` | 3.6, 4.3, 5.8 | 31, 27, 33 |
| `top_cities` | 102, 124, 142 | 1,206, 1,290, 1,480 |
| `top_stores` | 47, 51, 60 | 606, 617, 791 |
| `margin_by_category` | 35, 40, 46 | 518, 554, 632 |
| `best_customers` | 309, 366, 436 | 5,870, 5,676, 6,413 |
| `distinct_customers` | 44, 52, 78 | 914, 1,001, 1,067 |
| `campaign_media` | 30, 33, 42 | 670, 752, 920 |
| `best_sellers` | 55, 55, 76 | 1,232, 1,397, 1,726 |
| `segments` | 93, 133, 182 | 4,339, 4,303, 5,168 |

| Schema, pass | All 40, Varve / DuckDB | The three worst |
|---|---|---|
| Third, 1 | 951 / 8,024 | `shipper_sizes` 59 / 81, `totals` 14 / 29, `distance_histogram` 12 / 29 |
| Third, 2 | 1,363 / 8,462 | `late_share` 122 / 72, `shipper_sizes` 57 / 74, `totals` 17 / 29 |
| Third, 3 | 2,130 / 9,573 | `latest_losses` 50 / 30, `best_couriers` 90 / 65, `one_shipper` 81 / 62 |
| Fourth, 1 | 1,950 / 10,104 | `latest_errors` 4.7 / 3.0, `unwatched` 29 / 36, `engagement` 446 / 568 |
| Fourth, 2 | 6,256 / 9,587 | `latest_errors` 68 / 3.7, `one_account` 901 / 113, `slowest_starts` 125 / 31 |
| Fourth, 3 | 2,039 / 10,221 | `latest_errors` 6.4 / 3.2, `unwatched` 39 / 35, `start_times` 73 / 93 |

### TPC-H, analysts and the fixed cost

Times in ms. DuckDB has 12 threads.

| Run | Varve's sum | DuckDB's | The worst, Varve / DuckDB |
|---|---|---|---|
| TPC-H, one worker of 12 threads | 1,249, 1,268, 1,226 | 4,148, 4,386, 4,689 | Q11: 23 / 27, 21 / 23, 22 / 27 |
| TPC-H, eight of 2 | 2,069, 2,142, 1,918 | 4,472, 4,616, 4,895 | Q22: 98 / 93, 132 / 107; then Q20: 113 / 120 |
| Analysts, eight of 2 | 1,027, 1,163, 1,068 | 1,331, 1,477, 1,390 | Repeat purchases: 216 / 133, 284 / 123, 206 / 116 |
| Their three exports of 5 million rows | 1,316, 1,477, 1,500 | 931, 1,043, 1,102 | Sorted: 574 / 288, 657 / 336, 642 / 346 |

One coordinator on one core served 1,233, 863 and 1,461 small queries a second. Each cost the worker 1.70, 2.02 and 1.70 ms of CPU.

### Eight workers, once more

To look for a hang, `bench.wide` ran at 60 million rows with eight workers of 2 GB on the last build. With the machine at nearly
four times its cores' load it had not ended after 230 s, and where it waited was not recorded. With the machine nearly idle it
ended twice: 88, 124 and 135 queries a second, then 122, 120 and 120 beside 63, 68 and 67 for the earlier build. Samples of
answers were checked. Workers used only 5.4 to 7.3 of the 12 cores in both builds. The timeouts at 200 million rows stay unexplained.

## The method of these runs

`bench/headline.sh` ran them. It and most of these workloads were last in release 0.4.0.

| Part | What it is |
|---|---|
| Machine | A virtual machine with 32 AMD EPYC cores and 125 GB. Each benchmark had 16 cores, 12 for the engine and 4 for clients, while another ran on the other 16 |
| Varve | For dashboards: 2 coordinators, 3 replicas and the stand-in store, with a median GET of 27 ms and 0.5% errors |
| Closed loop | 10 s for each engine in turn, after 5 s of warming up, with reuse off. Varve has 24 clients; DuckDB has 12, with one thread a query. Loops this short are noisy |
| Check | Answers are compared with DuckDB's over the source data: 150 to 500 of each loop (50 for 0.1.0), and all of those asked one at a time. None was wrong |
| Memory | The peak private memory of all of an engine's processes, without the page cache |
