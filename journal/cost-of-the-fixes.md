# What the fixes of 0.2.0 cost

Commit 6ad3da6 against c89ea74, alternately, three runs each, on an otherwise idle AMD EPYC machine of 32 cores. One
worker, the stand-in store without latency, reuse off, and 10 million rows of five columns. Loads are one sample in each
run; queries are the median of nine, and inserts of 200. Row counts were checked, answers were not. All in ms.

| | 6ad3da6 | c89ea74 | Ratio of medians |
|---|---|---|---|
| CSV load | 3,974; 3,317; 3,487 | 3,250; 3,142; 3,170 | 0.91 |
| Parquet load | 392; 370; 383 | 421; 423; 385 | 1.10 |
| Single-row `INSERT` | 4.5; 5.7; 7.6 | 6.3; 7.9; 9.7 | 1.40 |
| Three groupings, their median | 7.08; 6.48; 7.11 | 6.32; 6.99; 8.17 | 0.99 |
| A join with a top-N | 15.4; 16.1; 15.2 | 17.8; 15.3; 15.6 | 1.01 |

The insert was about 2 ms slower in each pair, as the second PUT of bug 181 would make it, though both commits also
slowed from run to run. The CSV load's gain is within the first commit's own spread.

## Dashboards and TPC-H

Commit 6ad3da6 against dcf9ab9, in the same way. Each had 12 cores and one worker, while the other ran on other cores.
`bench.wide` had 50 million sales and a closed loop of 10 s, with 50 answers checked; `bench.tpc` had scale 10 and
`--repeats 3`. No query failed.

| | 6ad3da6 | dcf9ab9 | Ratio of medians |
|---|---|---|---|
| Dashboards a second | 675; 781; 681 | 789; 651; 757 | 1.11 |
| Their p99, ms | 156; 138; 156 | 132; 163; 136 | 0.87 |
| TPC-H, the sum in ms | 1,199; 1,182; 1,200 | 1,146; 1,267; 1,089 | 0.96 |

The runs of each commit differ by more than the commits do, so no change is shown.

## Commits, after the check of bug 253

Commit 6ad3da6 against 23fcc8f, in the same way, on default sizes with one worker. Inserts are the median of 200, or of
40 with latency, and the grouping of 15. Row counts were checked. All in ms.

| | 6ad3da6 | 23fcc8f | Ratio of medians |
|---|---|---|---|
| Single-row `INSERT` | 4.8; 7.3; 7.3 | 8.6; 10.8; 9.8 | 1.34 |
| The same, with `--store-latency-ms 27` | 186; 178; 187 | 244; 267; 268 | 1.44 |
| Parquet load of 10 million rows | 1,364; 598; 517 | 604; 607; 568 | 1.01 |
| The same, with that latency | 993; 830; 1,148 | 1,369; 935; 930 | 0.94 |
| A grouping with `sum(c * c)` and `covar_pop` | 15.3; 14.0; 13.2 | 18.2; 15.5; 14.2 | 1.11 |

A commit now waits for its seal (bug 181) and for a check that the store is still its own (bug 253).

## Without AVX2 in DuckDB (bug 325)

Commit 6ad3da6 against f757792, in the same way, with one worker. `bench.tpc` had scale 10, 12 threads and `--repeats 3`,
and its answers were not checked. `bench.wide` had 20 million sales and a closed loop of 10 s, with 50 answers checked.
No query failed.

| | 6ad3da6 | f757792 | Ratio of medians |
|---|---|---|---|
| TPC-H, the sum in ms | 895; 1,068; 1,009 | 986; 1,064; 1,489 | 1.05 |
| Dashboards a second | 1,607; 1,433; 711 | 1,593; 1,425; 947 | 0.99 |
| Their p99, ms | 40; 45; 91 | 41; 44; 66 | 0.98 |

The host's other tenants disturbed the third pair. In the other two, TPC-H took 1.10 and 1.00 times as long. The commits
differ in much else, so this bounds the flag's cost but does not isolate it.

## Single faults

Commit 6ad3da6 against efc80a2, in the same way, with
`python -m bench.faults --runs lost slow metadata --faults 21 --rounds 1 --seed 7`. Every scan was exact.

| | 6ad3da6 | efc80a2 | Ratio of medians |
|---|---|---|---|
| A scan of 10,000 files without a fault, s | 3.01; 3.04; 2.96 | 3.15; 3.18; 3.36 | 1.06 |
| The longest delay by a paused worker, s | 0.59; 0.60; 0.68 | 0.49; 0.57; 0.91 | 0.95 |
| The slowest commit without a fault, ms | 623; 437; 448 | 593; 755; 754 | 1.68 |
| Commits made by the same clients over the replicas' faults | 408; 424; 433 | 252; 242; 242 | 0.57 |
| Serving again after all replicas' disks were emptied, s | 1.1; 1.0; 1.0 | 2.1; 1.8; 1.8 | 1.8 |

The host's other tenants disturbed the last run of efc80a2. On a store with latency and errors, a client that commits in a
loop gets 0.57 of the commits that it got, which is worse than the ratio of single inserts' medians above.

The manual of 6ad3da6 gave these, mostly from a machine with two to four times as much work as cores:

| `--runs` | Fault | Result |
|---|---|---|
| `lost` | One of 8 workers is killed or paused after some of its 10,000 files were stolen, or a thief is killed | All 204 scans (`--faults 34`) were exact and counted each file once. At most 0.67 s of scanning was redone |
| `slow` | One of 16 workers runs a tenth of the time | The scan takes 1.06 to 1.10 times as long, and 9.5 to 10.5 times without stealing (three scans each) |
| `retention` | A cold query outlives a retention of 2 s, through 675 commits | It was right after 203 s. New reads got `72000` after 2.6 s. 2.9 s after its end, the store held only the live file |
| `metadata` | Each replica in turn is killed, and paused | Nothing failed. The slowest read took 23 ms, and 11 ms without a fault |
| | All three replicas' disks are emptied | All 424 commits were there, 1.3 s after the restart |
| | Two replicas are killed, or paused | Reads and writes get `57P03` after 10.1 s |
| | The store is killed, or paused | No warm read failed. The slowest took 21 ms |

On an idle machine, 34 more `lost` scans were exact. Killing the victim delayed them by a median of 0.05 s and at most 0.95,
pausing it by 0.33 and 1.06, and killing a thief by 0.09 and 0.42. Without a fault, four scans took 3.5 to 4.9 s.

## At the end

Commit 6ad3da6 against 7f9f6d1, in the same way, with one worker. `bench.tpc` had scale 10, 12 threads and `--repeats 3`.
`bench.wide` had 20 million sales, 2 million customers and a closed loop of 8 s, with 50 answers checked. The loads are one
sample in each run, of 10 million rows with an MD5 text each, and inserts the median of 200. Row counts were checked.

| | 6ad3da6 | 7f9f6d1 | Ratio of medians |
|---|---|---|---|
| TPC-H, the sum in ms | 1,142; 1,095; 1,279 | 1,205; 1,115; 1,126 | 0.99 |
| Dashboards a second | 1,332; 1,416; 1,365 | 1,219; 1,336; 1,440 | 0.98 |
| Their p99, ms | 48; 50; 46 | 56; 49; 44 | 1.02 |
| CSV load, ms | 8,318; 7,795; 8,627 | 8,729; 9,336; 8,903 | 1.07 |
| Parquet load, ms | 1,215; 1,152; 1,169 | 1,332; 1,242; 1,279 | 1.09 |
| Single-row `INSERT`, ms | 10.9; 9.7; 9.5 | 12.8; 11.8; 12.0 | 1.24 |

Queries show no change. Every load and insert of the later commit was slower than every one of the earlier.
