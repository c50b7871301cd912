# What the fixes after 0.3.0 cost

Commit 6e2826f6 against 91642501, which has the fixes up to bug 2977, alternately, three runs each, on an otherwise idle virtual
machine with 32 AMD EPYC cores. Nothing was tuned.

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

## An earlier measurement

With only some of those fixes, at a commit that is no longer in the history, the store had no latency, and `varve load` took 10
million rows of five columns. The commit is the median of 200 inserts.

| | 6e2826f6 | With those fixes | Ratio of medians |
|---|---|---|---|
| A commit | 7.4; 6.8; 9.4 | 7.9; 8.3; 9.6 | 1.12 |
| Parquet load | 506; 534; 557 | 539; 568; 543 | 1.02 |
| CSV load | 1,020; 1,066; 1,198 | 1,153; 1,212; 1,321 | 1.14 |

That CSV load was 10 to 14% slower in each pair; the cause was not traced.
