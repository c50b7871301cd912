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
