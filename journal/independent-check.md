# An independent check of the promises

`tests/faults` was written with the code that it checks, and its reads are sums over numbered batches. Kept plans, cubes,
kernels, flat operators and scheduling were then rewritten, and a stale or wrong answer there needs real queries to show.
So `tests/promises` was written from the README and docs/ alone, without reading `src/` or `tests/faults`.

```sh
python -m tests.promises --seconds 120 --seed 9
python -m tests.promises --seconds 60 --seed 10 --rows 1500000 --roles worker meta host
```

## What the manual promises

| Promise | Checked as |
|---|---|
| A query at V gives exactly V's result, through crashes, pauses and resizes | `exact`: every answer equals the model's at the version that it reported |
| Kept results, plans, partials and cubes are never stale; a kept plan is right for all constants, and when values leave its bounds | `exact` |
| Kernels, shuffles and broadcasts change no answer; compaction changes no row | `exact` |
| Any node's disk but the store's may be old, empty or damaged | `exact`, `durable`, `recovery` |
| A commit is whole over all its tables; a rollback leaves nothing | `exact`, `exactly once` |
| An acknowledged write survives, and every later query sees it | `durable`, `monotonic` |
| No older version after a newer one, on any coordinator | `monotonic`, over all clients |
| A transaction reads one version, and keeps it past retention | `one snapshot`, `available` |
| A write gives what running it at its commit version would | `serial writes` (row counts) and `exact`; rival updates do not commute |
| A `request_id` commits once, and a repeat reports the first version | `exactly once` |
| Only `40003` or a broken connection leaves the outcome open | `failed means not committed` |
| Reads in retention succeed; later ones are refused within two collection intervals; so is the future | `retention`, `expiry` (5 s of slack), `future is refused` |
| Losing a worker, a supervisor or one replica fails nothing; appends never conflict; single statements retry | `available` |
| Failures have stated codes and take bounded time; no node ends by itself | `stated errors`, `bounded time`, `no crash` |
| The store comes to hold exactly the live files | `collection`, by count |

Promised, and **not** checked here: partitions, power loss, separate hosts, full disks and clock jumps; overload, fairness
and memory limits; cursors, reads by time and `SET as_of`; `RESTORE`, `CLONE`, `UNDROP`, column changes, views and
`table_changes`; a `request_id` with other content; Parquet input; grants and TLS; backups; every figure of speed.

## How

Eleven clients use two coordinators. They send 16 shapes of query, with repeated and new constants, as text and as
parameters, with reuse on and off and with forced exchanges. Writers load, delete, update and merge, replace a dimension
and make its key repeat. Faults come one at a time. The model is NumPy arrays, so it shares no code with DuckDB. It replays
the commits in the order of `sys.history`, which is itself held against what writers were told.

## Runs

On one shared machine, at load averages from 16 to 128. Builds A to D are main at four times within about 20 minutes.
E is main after the last fix, *Keep a constant array from being greater than its equal*; its two runs went side by side.
A made no cubes. None of the twelve runs was repeated or left out.

| Seed | Build | Seconds | Rows | Faults strike | Faults and resizes | Answers checked | Writes acknowledged | Breaches |
|--:|---|--:|--:|---|--:|--:|--:|--:|
| 1 | A | 20 | 400,000 | All | 6 | 2,728 | 117 | 0 |
| 2 | A | 150 | 400,000 | All | 47 | 15,432 | 753 | 0 |
| 3 | A | 120 | 400,000 | Workers, replicas, supervisor | 35 | 13,468 | 684 | 0 |
| 4 | A | 45 | 1,500,000 | Workers | 15 | 2,990 | 228 | 0 |
| 5 | B | 100 | 400,000 | All | 32 | 12,865 | 558 | 0 |
| 6 | B | 60 | 1,500,000 | Workers, replicas, supervisor | 16 | 5,759 | 340 | 0 |
| 7 | B | 180 | 400,000 | All | 50 | 26,680 | 905 | 0 |
| 8 | C | 120 | 1,500,000 | Workers | 46 | 12,187 | 709 | 0 |
| 9 | D | 120 | 400,000 | All | 32 | 23,719 | 636 | 0 |
| 10 | D | 60 | 1,500,000 | Workers, replicas, supervisor | 20 | 12,192 | 360 | 0 |
| 9 | E | 120 | 400,000 | All | 28 | 9,844 | 556 | 0 |
| 10 | E | 60 | 1,500,000 | Workers, replicas, supervisor | 18 | 4,156 | 313 | 0 |

Writes include repeats. In run 8, 4,449 queries ran a kept plan, 110 read a cube, 1,291 shuffled, 174 had stolen files,
64 reissued ones, and 19 redid lost shuffles. Runs that restart coordinators count these only since the last restart.

## Planted faults

`test_promises.py` plants 17 breaches in the record of a real run. Four more were planted once in a running cluster:

| Planted | Reported |
|---|---|
| One of 400,000 amounts raised by 1, by a client that is not recorded | 214 `exact`, 1 `exactly once` |
| The store's disk rolled back by 4 s | 20 `durable`, 610 `monotonic`, 391 `exact`, and others |
| A retention of 1 s where 4 s is promised | 117 `retention` |
| A retention of 20 s | 19 `expiry` |

## What was wrong with the check

- Its first rows were linear in their ID. The whole store took under 1 MB, so files were too small for their forms to
  reach a disk that could be damaged. From seed 4 on they are squares.
- Random shapes hardly ever became cubes: 2 in run 5. From seed 7 on, one client slides one shape over new constants.
- Checking took several times as long as recording. The model now groups by dense arrays, in four processes.
- Its queries are a fixed set, none of which can fail on a value. So it missed that a kept plan moved an `IN` list behind
  a cast that the list guarded, which a review of the code found.

After the last fix, a race in a worker's list of threads, both runs (seeds 9 and 10) were made once more: no breach.
