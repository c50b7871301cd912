# What the fixes after 0.3.0 cost

Commit 6e2826f6 against 91642501, which has the fixes up to bug 2977, alternately, three runs each, on an otherwise idle virtual
machine with 32 AMD EPYC cores. Nothing was tuned. [Three later commits](#later-fixes) were measured in the same way.

## The retail portal

`python -m bench retail --lines 3e7 --seconds 30 --checks 40`, a closed loop on a new cluster. Defaults had a warm-up of 140 s,
and the set-up one of 30 s. The two ran side by side, on 16 cores each. No query failed, and the checked answers agreed.

| | 6e2826f6 | 91642501 | Ratio of medians |
|---|---|---|---|
| Defaults, queries a second | 2,786; 2,999; 2,901 | 3,054; 2,521; 3,055 | 1.05 |
| With the set-up | 2,708; 2,797; 2,651 | 2,687; 2,453; 2,785 | 0.99 |

In the second run of 91642501 the machine waited 16 s for its host's cores, against 2 to 9 s in the others. So no loss is shown, and no
gain either. The runs of record, on 200 million lines, were not repeated.

`bench.retail.policies` then ran on the cluster with the set-up, with 1,000 tiles after as many to warm up.

| CPU of a tile under a policy, over that with the same `WHERE` | 6e2826f6 | 91642501 |
|---|---|---|
| A store's manager | 1.04; 1.02; 1.03 | 1.30; 1.32; 1.32 |
| A supplier | 1.07; 1.04; 1.05 | 1.32; 1.31; 1.33 |

Nearly all of that is the workers', who spend about 1.2 ms in place of 0.7. The fix of bug 1265 takes statistics and
some pruning from bound users, and is the likely cause. It was not measured alone.

## Loads, a commit and TPC-H

```sh
python -m bench loading --runs bulk writers --year-rows 40000000 --days 91 --inputs ordered --writers 1 --statements insert --seconds 4
python -m bench tpc --workers 1 --worker-threads 12 --peers
```

The loads have 10 million rows in 91 files. The commit is the median of about 15 single-row inserts. Their stand-in store has a
latency of 27 ms. TPC-H is at scale 10. All in ms.

| | 6e2826f6 | 91642501 | Ratio of medians |
|---|---|---|---|
| A commit | 261; 290; 267 | 232; 315; 245 | 0.92 |
| Parquet load | 1,720; 1,930; 1,890 | 2,000; 1,950; 1,770 | 1.03 |
| CSV load | 2,830; 2,860; 2,760 | 2,430; 2,380; 2,570 | 0.86 |
| TPC-H, the sum | 1,102; 1,198; 1,150 | 1,037; 1,206; 1,139 | 0.99 |

The CSV load took 18 or 19 s of CPU in every run.

## Later fixes

### The retail portal at 2ad15dc3

That commit is the fix of bug 4050. The commands were those above, and the fixes after it were not timed. No query failed in the
measured 30 s, and the 40 checked answers of each run agreed.

| | 6e2826f6 | 2ad15dc3 | Ratio of medians |
|---|---|---|---|
| Defaults, queries a second | 3,031; 2,692; 2,692 | 3,047; 2,806; 2,806 | 1.04 |
| With the set-up | 2,878; 1,433; 2,495 | 2,673; 2,762; 2,347 | 1.07 |
| Defaults, ms of coordinators' and workers' CPU a query | 3.40; 3.48; 3.77 | 3.35; 3.70; 3.58 | 1.03 |
| The same with the set-up | 3.52; 5.15; 3.83 | 3.76; 3.63; 4.12 | 0.98 |
| Seconds that the machine's cores waited for its host's | 1; 669; 24 | 3; 1; 22 | |

**These ratios show no gain,** because the host disturbed the second run of 6e2826f6. In the first and third pairs, whose waits
were alike, 2ad15dc3 with the set-up served **7% and 6% fewer** queries, with 7% and 8% more CPU for each. On defaults it served
1% and 4% more. Two pairs do not settle a loss of that size: those two runs of 6e2826f6 with the set-up are 13% apart themselves.
No cause was sought.

| CPU of a tile under a policy, over that with the same `WHERE` | 6e2826f6 | 2ad15dc3 |
|---|---|---|
| A store's manager | 1.02; 1.04; 1.03 | 1.32; 1.30; 1.32 |
| A supplier | 1.04; 1.04; 1.05 | 1.30; 1.32; 1.34 |

That is as at 91642501. Under a policy, workers spent 0.99 to 1.35 ms on a tile, against 0.58 to 0.85 at 6e2826f6.

### Loads, a commit and TPC-H at 99808c88

That commit comes before 2ad15dc3, and has the fixes up to bug 3966. The commands were those above, but with `--seconds 8`.

| | 6e2826f6 | 99808c88 | Ratio of medians |
|---|---|---|---|
| A commit, ms | 236; 261; 321 | 260; 276; 291 | 1.06 |
| Parquet load, ms | 1,510; 1,630; 1,870 | 1,790; 2,140; 1,830 | 1.12 |
| Its CPU, s | 8; 9; 8 | 8; 10; 8 | 1.00 |
| CSV load, ms | 2,650; 2,310; 2,470 | 2,470; 2,700; 3,110 | 1.09 |
| Its CPU, s | 16; 18; 18 | 19; 19; 19 | 1.06 |
| TPC-H, the sum, ms | 1,137; 1,187; 1,067 | 1,133; 1,099; 1,109 | 0.98 |

The commit and both loads were slower in two pairs of three. Only the CSV load's medians, of time and of CPU, lie outside the range
of 6e2826f6's runs. Its gain at 91642501 did not repeat.

### The set-up, loads, a commit and TPC-H at b6227019

That commit is the latest that was timed. The commands were those above, with `--seconds 8` for the commit. The portal with the set-up
had 16 cores. TPC-H, the loads and the commit ran in turn on the other 16, and ended within 80 s, before the portal's measured 30 s.
No query failed in those 30 s, and the 40 checked answers of each run agreed. Defaults and row policies were not timed again.

| | 6e2826f6 | b6227019 | Ratio of medians |
|---|---|---|---|
| With the set-up, queries a second | 3,117; 2,988; 3,029 | 3,021; 2,920; 3,264 | 1.00 |
| Its ms of coordinators' and workers' CPU a query | 3.28; 3.37; 3.34 | 3.37; 3.36; 3.13 | 1.01 |
| A commit, ms | 251; 273; 266 | 252; 280; 259 | 0.97 |
| Parquet load, ms | 1,800; 1,660; 1,780 | 1,920; 1,840; 1,950 | 1.08 |
| Its CPU, s | 9; 9; 9 | 9; 9; 9 | 1.00 |
| CSV load, ms | 2,710; 2,800; 2,350 | 2,500; 2,550; 2,530 | 0.93 |
| Its CPU, s | 19; 18; 18 | 18; 18; 19 | 1.00 |
| TPC-H, the sum, ms | 1,301; 1,200; 1,216 | 1,284; 1,260; 1,254 | 1.04 |
| Seconds that the machine's cores waited for its host's | 1; 1; 1 | 3; 3; 1 | |

**The portal's loss of 6 to 7% did not repeat:** the pairs gave 3% fewer queries, 2% fewer and 8% more. Nor did the losses of the
CSV load and the commit. Their medians, and TPC-H's, lie inside the range of 6e2826f6's runs.

**The Parquet load's loss did repeat.** It took 7 to 11% longer in each pair, and the two ranges do not overlap. Its size is uncertain:
DuckDB's load of the same files, the same program on both sides, took 1,160; 1,520; 1,280 ms beside 6e2826f6 and 1,270; 1,360; 1,550
beside b6227019, a ratio of 1.06. No cause was sought.

## An earlier measurement

With only some of 91642501's fixes, at a commit that is no longer in the history, the store had no latency, and `varve load` took 10
million rows of five columns. The commit is the median of 200 inserts.

| | 6e2826f6 | With those fixes | Ratio of medians |
|---|---|---|---|
| A commit | 7.4; 6.8; 9.4 | 7.9; 8.3; 9.6 | 1.12 |
| Parquet load | 506; 534; 557 | 539; 568; 543 | 1.02 |
| CSV load | 1,020; 1,066; 1,198 | 1,153; 1,212; 1,321 | 1.14 |

That CSV load was 10 to 14% slower in each pair; the cause was not traced.
