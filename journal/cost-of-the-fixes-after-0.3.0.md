# What the fixes after 0.3.0 cost

Commit 6e2826f6 against a later one, alternately, three runs each, on an otherwise idle virtual machine with 32 AMD EPYC
cores. Nothing was tuned.

## The retail portal, against 75211d01

`python -m bench retail --lines 3e7 --seconds 40 --checks 60`, a closed loop on a new cluster. Defaults had a warm-up of 150 s,
and the set-up one of 30 s. The two ran side by side, on 16 cores each. No query failed, and the checked answers agreed.

| | 6e2826f6 | 75211d01 | Ratio of medians |
|---|---|---|---|
| Defaults, queries a second | 3,052; 1,657; 2,811 | 3,037; 2,459; 2,937 | 1.04 |
| With the set-up | 2,710; 2,045; 2,430 | 2,915; 2,277; 2,837 | 1.17 |

The host's other tenants disturbed the second pair, and less so the third run of 6e2826f6. The undisturbed first pair gave 1.00
and 1.08. So no loss is shown, and no gain either. The runs of record, on 200 million lines, were not repeated.

`bench.retail.policies` then ran on the cluster with the set-up, with 1,000 tiles after as many to warm up.

| CPU of a tile under a policy, over that with the same `WHERE` | 6e2826f6 | 75211d01 |
|---|---|---|
| A store's manager | 1.02; 1.03; 1.03 | 1.31; 1.31; 1.30 |
| A supplier | 1.05; 1.05; 1.07 | 1.30; 1.30; 1.29 |

Nearly all of that is the workers', who spend about 1.2 ms in place of 0.7. The fix of bug 1265 takes statistics and
some pruning from bound users, and is the likely cause. It was not measured alone.

## Loads, a commit and TPC-H, against ab539d9d

One worker, and the stand-in store without latency. `varve load` took 10 million rows of five columns, once in each run, and its
rows were counted. The commit is the median of 200 single-row inserts. TPC-H is
`python -m bench tpc --workers 1 --worker-threads 12 --peers`, at scale 10. All in ms.

| | 6e2826f6 | ab539d9d | Ratio of medians |
|---|---|---|---|
| A commit | 7.4; 6.8; 9.4 | 7.9; 8.3; 9.6 | 1.12 |
| Parquet load | 506; 534; 557 | 539; 568; 543 | 1.02 |
| CSV load | 1,020; 1,066; 1,198 | 1,153; 1,212; 1,321 | 1.14 |
| TPC-H, the sum | 1,154; 1,087; 1,166 | 1,094; 1,153; 1,165 | 1.00 |

The CSV load was 10 to 14% slower in each pair; the cause was not traced. The commit's difference is within the first commit's
own spread.
