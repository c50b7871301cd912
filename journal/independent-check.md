# An independent check of the promises

`tests/faults` was written with the code that it checks, and its reads are sums over numbered batches. Kept plans, cubes,
kernels, tallies, row orders and scheduling were then rewritten, and a stale or wrong answer there needs real queries to
show. So `tests/promises` was written from the README and docs/ alone, without reading `src/` or `tests/faults`, and later
extended in the same way. [Testing](../docs/inside/testing.md#the-independent-check) has the commands.

## What the manual promises

| Promise | Checked as |
|---|---|
| A query at V gives exactly V's result, through crashes, pauses, partitions and resizes | `exact`: every answer equals the model's at the version that it reported |
| Kept results, plans, partials, cubes, row orders and partners are never stale; a kept plan is right for all constants | `exact` |
| Kernels, shuffles, broadcasts and a warehouse's size change no answer; compaction changes no row | `exact` |
| Any node's disk but the store's may be old, empty or damaged | `exact`, `durable`, `recovery` |
| A commit is whole over all its tables; a rollback leaves nothing; a transaction reads its own writes | `exact`, `exactly once` |
| An acknowledged write survives, and every later query sees it | `durable`, `monotonic` |
| No older version after a newer one, on any coordinator | `monotonic`, over all clients |
| A transaction or cursor reads one version, and keeps it past retention, also `WITH HOLD` | `one snapshot`, `exact`, `available` |
| A write gives what running it at its commit version would, also through a change of columns | `serial writes` (row counts) and `exact`; rival updates do not commute |
| A `request_id` commits once, and a repeat reports the first version | `exactly once` |
| Only `40003` or a broken connection leaves the outcome open | `failed means not committed` |
| A large `COPY` from the store, or clustered `INSERT ... SELECT`, is one commit though workers die | `exact`, `serial writes`, `collection` |
| Reads in retention succeed; later ones are refused within two collection intervals; so is the future | `retention`, `expiry` (5 s of slack), `future is refused`; by version and time, with `AT` and `SET as_of` |
| Versions have no gaps; their times increase and never change, so a time always means one version | `history`, `exact` |
| The past has the columns, tables and views that it had then | `exact`, `refusals` |
| `RESTORE` gives a version's rows, columns and defaults; a clone is independent; `UNDROP` gives the last dropped | `exact`, `refusals` |
| An added column has its default in old rows; `SET DEFAULT` is for later rows; a dropped column is gone | `exact`, `refusals` |
| A user reads only what they, or their role, are granted today, by table or column, also in the past and from reused results | `grants`; and `refusals`, since each refusal needs a reason at a version that it may have met |
| Only its session sees a temporary table, before others of its name; it goes soon after the session | `exact`, `temporary tables end` |
| Losing a worker, a host of workers, a supervisor or one replica fails nothing; appends never conflict; single statements retry | `available`. `40000` is allowed to a write or cursor that met a fault |
| Failures have stated codes and take bounded time; no node ends by itself | `stated errors`, `bounded time`, `no crash` |
| The store comes to hold exactly the live files | `collection`, by key |

Promised, and **not** checked here: full disks and clock jumps; overload, fairness, autoscaling, memory and other limits;
cancels and timeouts; savepoints, renames, schemas, `table_changes` and `_loaded_version`; a `request_id` with other
content; input formats and exports; grants to write, and on schemas and warehouses; TLS; backups, upgrades and changes of
the replica set; the SQL dialect; every figure of speed. A cursor's result is too small to need its files for long.

## How

Twenty-one clients use two coordinators, a warehouse of three to five workers, and one of a single worker, which finishes
whole queries by itself. They send 38 shapes of query, with repeated and new constants, as text and as parameters, with
reuse on and off and with forced exchanges. The facts are 1.5 million rows in files of two row groups, of which the first
keeps changing. They join a small table whose key repeats, a dense one, and one with a sparse key; all three change. Bulk
loads have 10.5 million rows. Each host is a network namespace, and faults come one at a time.

The model is NumPy arrays, so it shares no code with DuckDB. It replays the commits in the order of `sys.history`, which is
itself held against what writers were told. Checking takes about 20 ms of CPU for each answer.

No counter shows that a worker ordered its rows by a joined column, or kept their partners. `perf` did: both appear within a
minute if workers live that long, and the order only rarely while they are killed every few seconds.

## Runs on one machine

The machine was shared, at load averages from 35 to 135. Each run is of main as it then was, while grouping, row orders and
scheduling were being rewritten. None was repeated or left out. Writes include repeats.

| Seed | Seconds | Faults strike | Faults | Resizes | Answers | Refusals | Writes | Bulk loads on workers; with work redone | Breaches |
|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 30 | Nobody | 0 | | 1,788 | 343 | 214 | | 0 |
| 11 | 150 | Workers, their hosts, supervisors, replicas | 28 | 28 | 9,861 | 1,845 | 1,191 | | 0 |
| 12 | 200 | All | 38 | 22 | 9,247 | 1,623 | 1,230 | | [1, a false one](#what-was-wrong-with-the-check) |
| 13 | 180 | Workers, their hosts | 29 | 19 | 9,637 | 2,207 | 1,281 | 27; 9 | 0 |
| 14 | 280 | All | 43 | 34 | 11,657 | 2,166 | 1,619 | 33; 4 | 0 |
| 15 | 240 | Workers' hosts, replicas; 500,000 rows | 34 | 36 | 17,227 | 3,933 | 1,989 | 45; 2 | **2** `grants`: [the open past](#failures-of-varve) |
| 16 | 200 | Workers, their hosts | 40 | 29 | 8,066 | 1,465 | 1,311 | 22; 8 | 0 |
| 17 | 200 | Supervisors, replicas | 25 | 14 | 8,006 | 1,382 | 1,227 | 23; 0 | 0 |
| 18 | 200 | All | 28 | 16 | 6,769 | 1,247 | 1,056 | 3; 3 | **5** `stated errors`: [the damaged history](#failures-of-varve) |
| 19 | 290 | All | 39 | 30 | 3,915 | 709 | 1,084 | 15; 4 | 0 |
| 20 | 290 | All | 44 | 25 | 4,832 | 798 | 1,112 | 10; 4 | 0 |

Seeds 19 and 20 ran side by side, at *Read the history of queries in a loop that clang-tidy can follow*, after the fixes below.

The first form of the check had 16 shapes, and no partitions, grants or changes of schema. Its twelve runs, with about
142,000 answers through 345 faults and resizes, had no breach.

## Runs for 0.2.0

All on one busy machine, for 240 s.

| Commit | Seed | Faults | Answers | Writes | Breaches |
|---|--:|--:|--:|--:|--:|
| Shortly before c1adcd1 | 12 | 44 | 12,220 | 1,644 | 0 |
| a9375e6 | 31 | 48 | 13,871 | 1,748 | 0 |
| f92b847 | 32 | 47 | 11,678 | 1,616 | 0 |

A second recorder, which testers wrote, flagged one event on each of the last two commits. Among 78,675 requests and 80
faults, it was a `40001` for dropping a schema that another had just dropped; the manual allows that, and the checker was
corrected. Among 82,977 requests and 87 faults, it was bug 463. After that fix, at 71868fb, it flagged nothing in
90,901 requests and 88 faults.

## Runs after 0.2.0

A model that wrote none of Varve listed the promises that are new since 0.2.0. The first recorder's scans are too small for
them, its requests hold no queries, and its sessions have one dialect. So `python -m tests.promises.aimed` was added.

| Promise | Checked as |
|---|---|
| A scan that is issued as it goes counts each row group once | `exact` and `monotonic`: sums, cursors, shuffled groups and shuffled joins over 16,000 row groups of a growing table, on one to three workers |
| A killed or paused worker, or a resize, fails no query | `available`: no scan may fail. Each fault waits for a scan that is under way |
| An ID commits once, and a repeat reports the first version | `exactly once`, with coordinators killed within 50 ms of a `COMMIT` |
| A repeat's writes count 0 rows. A query before them sees the present; one after them, or a temporary table, gives `25V01` | `a repeat is never executed`, in five shapes of request |
| Other rows under a used ID get `22023` | `other rows are refused` |
| Kept results, plans and partials never cross dialects; a view keeps its own | `exact`: seven texts, each asked in both dialects in turn, as text and with parameters |

**Not** checked here: the end of the read lease, take-overs and clock steps, which `test_take_over.py` and the simulator
have; the closed connection after `25V01`; a prepared statement's dialect; and large scans of files with several row groups.

All runs but the last were of f5b0a0a. They ran on three cores of a busy machine.

| Recorder | Seed | Seconds | Faults | Answers | Writes, with repeats | Breaches |
|---|--:|--:|--:|--:|--:|--:|
| The first | 41 | 200 | 35 | 6,608 | 1,069 | 0 |
| Aimed, first form, 10,400 row groups | 1 | 15 | 14 | 466 | 159 | 0 |
| Aimed, first form | 2 | 150 | 138 | 5,916 | 1,831 | 0 |
| Aimed | 4 | 100 | 87 | 3,728 | 1,152 | 0 |
| Aimed, at 6387be9 | 5 | 60 | 54 | 1,842 | 632 | 0 |

The aimed faults include resizes. Seed 4 had 155 large scans, 25 with reissued files and 14 with redone shuffles. Of its 30
requests that were lost at their commit, 21 were then answered as repeats.

Three faults were planted in the program itself:

| Planted | Reported |
|---|---|
| The key of kept results ignores the dialect | 460 `exact` in 45 s |
| A repeat's queries run | 46 `a repeat is never executed`, 78 `available` and 1 `exactly once`, in the same run |
| The ledger accepts a batch whose units it has counted | **Nothing** in that run; 5 `exact` among 74 scans after the change below |

The first form's scans were cheap, and its pauses had fixed lengths, so it seems that no batch ever came late. Scans now
cost about a second, and a paused worker wakes once its files have been reissued.

## Masks, periods and derived files

Again a model that wrote none of them listed the promises. It read the code only after a breach, and to aim its reads.

| Promise | Checked as |
|---|---|
| No masked row comes back: in the past, a clone, a restore, a copy, a summary or a kept result | `exact`; two of three changes mask |
| A sort by periods changes no row, and catches up with the changes that overtake it | `exact`, `serial writes` |
| A sorted copy or summary is never stale, also after its dimension changed, and shows no hidden column | `exact`, `grants` |
| Kept plans, key sets and dropped joins change no answer | `exact`, but no counter shows that they ran |
| A missing or damaged derived file costs only time | `exact`, `available`: a client deletes them, or flips a bit. Caches hide most |
| Building makes no version | `history`, `exactly once` |
| Collection takes no file or mask that a pinned or retained version needs | `retention`, `available` |
| It leaves no other file, mask or part | `collection`, except for the objects that the client spoilt |

**Not** checked under faults: derived files and orders that Varve chooses itself, materialized views, summaries of distinct
counts or timestamps, erasure by `OPTIMIZE`, damaged masks, backups, and the limits on room and cores.

The authors' changes to the harnesses weakened no judgement, but left gaps. Summaries took reads from two tables' own files. The
fault harness had no sorted copy and never read its summary over masks. Nothing counted sorts, no run lost a derived file, and the
aimed recorder had none of the four.

| Commit | Run | Faults | Answers | From copies; summaries | Masks; sorts | Breaches |
|---|---|--:|--:|--:|--:|---|
| e7c9a54 | Seed 101, 90 s | | | 270; 210 | 29 | **1** `collection`: [1060](bugs/1060-part-kept-by-a-stranger.md) |
| ca3f20d, with that fix | Seed 101, 150 s | 15 | 4,390 | 288; 217 | 46; 34 | 0 |
| The same | The short run | 3 | 614 | 53; 44 | 8; 5 | **1** `exact`: [1061](bugs/1061-deleted-rows-in-a-roll-up.md) |
| The same | Seed 111, 45 s, repeats | 10 | 3,025 | 383; 243 | 6; 15 | **11** `exact`, likewise |
| 1894de5 | Seed 111, 90 s, repeats | 17 | 9,062 | 1,483; 986 | 49; 38 | 0 |
| 1894de5 | Seed 112, 100 s, repeats, 4.3 million rows | 15 | 5,841 | 544; 289 | 42; 28 | 0 |

In the runs with repeats, seven clients sent a few texts again and again. That found 1061 far more often, so two such clients are
now in every run. The fault harness missed it in four runs.

With everything on one core, both harnesses still reached their counts. But the short run then had no fault: its ten seconds passed
while it copied the nodes' disks. They now begin after that copy.

## The run on separate hosts

Nine virtual machines held the store, three replicas, two coordinators and three hosts of workers, at *Say why late filters
can be forced, and when*: before the last fixes of wrong answers and of the history of queries. Two clusters
shared them, and so every fault. One served this check (seed 21), and one the fault harness's workload (seed 49, `--clock-error 0.1`). Clients ran for 31 minutes, on
two more machines. A power loss dropped whatever a node had not synced.

Faults were drawn at random, one at a time, for 29.6 minutes. The first 50, in ten minutes, struck one worker, one host of
workers or one replica, so that nothing was allowed to fail. Of the other 63, 48 were disruptive.

| | |
|---|--:|
| Power losses; those of the store; of all nine machines | 49; 6; 6 |
| Partitions, one-way and full; kills; pauses | 35; 16; 13 |
| Returns with an old disk; with an empty one | 43; 35 |
| **This check:** answers; refusals; writes; versions; resizes | 111,159; 18,887; 11,376; 11,020; 197 |
| Queries with reused files; with a shuffle; with reissued files, at least | 27,333; 19,317; 511 |
| Bulk loads on workers; with work redone, at least | 254; 32 |
| Breaches | **5** `temporary tables end` |
| **The fault harness:** operations; versions; resizes | 211,319; 55,586; 427 |
| Breaches | **24,504** `available`, after two crashes |

The answers were checked in five ranges of versions while the run went on, and everything else on the whole record.

**Both of the harness's coordinators ended**, 9.6 and 10.4 minutes after their start, on an uncaught `std::system_error`
("Resource temporarily unavailable"). Nothing started them again for three minutes. With that outage declared as a fault, its
checker finds no breach; about 51,000 of its operations reached no coordinator. Each node ran under `ulimit -d` of 6 GB, beside
`--coordinator-memory 1GB`, and loads got `53200` just before the second crash. That limit counts address space: later, a coordinator
had 3 GB of it with 0.4 GB resident. So the run's own cap was very likely the trigger, but a thread that cannot start should
not end a node. A limit 100 MB above a coordinator's present size, and 100 busy connections, end it at once. Why the address
space doubled was not found.

**Temporary tables of lost coordinators stayed for up to 21 minutes**, where the manual says 10. They went 608 s after the last
power loss of all nodes, so the wait seems to start anew with the coordinators.

Neither was mended when this was written.

## Failures of Varve

These were found on one machine, all in new features. The first five came from trying the manual's sentences by hand, in
pairs; the recorder was then changed to catch the first, and did. A run found the last. Each fix was tried again by hand.

| Failure | Now |
|---|---|
| After `CREATE OR REPLACE`, a `REVOKE` left the table's past open, and `sys.grants` showed nothing to revoke | Closed |
| A coordinator was paused for 10 minutes, and its sessions' temporary tables were swept. A session lived on, and its `DELETE FROM t` emptied the real `t` | `3F000` |
| `CREATE TEMP TABLE t`, repeated with its `request_id` in a new session, succeeded and made nothing, so `t` meant the real table | `22023` |
| `sys.tables.cluster_by` gave stray memory, or `22000`, to a user whose grants hid that column | NULL |
| `UNDROP` lost grants on columns | They stay |
| A coordinator's history of queries had no checksum. After damage to its disk, `sys.queries` showed altered text, or failed on every coordinator | Damaged records are left out |

The fixes are in *Mend what the independent check found in temporary tables and grants* and *Mend a lone worker's HAVING without
groups, distinct bytes, and a damaged history*. Two edges remain. A grant on a column
does not reach the past before its rename, which the manual now says. And a replaced table's past stays open through a grant
on its schema after its successor has moved to another.

## Planted faults

`test_promises.py` plants 32 breaches in the record of a real run, and shows that the planting breaks nothing by itself.
Others were planted once in a running cluster, mostly by a client that is not recorded, whose commits also count as nobody's:

| Planted | Reported |
|---|---|
| One of 400,000 amounts raised by 1 | 214 `exact` |
| Six of 40,000 products given another brand | 58 `exact` |
| A sixth of a bulk load, loaded again | 7 `exact` |
| Another default for a column | 21 `exact` |
| A grant on one more column; on the schema | 36 `grants`; 127 `grants` |
| A role's grant revoked | 110 `refusals` |
| A column granted to a user who had it anyway; a grant revoked that a role also gave | Rightly, no read |
| The store's disk rolled back by 4 s | 20 `durable`, 610 `monotonic`, 391 `exact`, and others |
| A retention of 1 s where 4 s is promised; of 20 s | 117 `retention`; 19 `expiry` |

The first and the last two rows are from the first form of the check.

## What was wrong with the check

- Its first rows were linear in their ID. The whole store took under 1 MB, so files were too small for their forms to
  reach a disk that could be damaged. They are now squares.
- Random shapes hardly ever became cubes. One client now slides one shape over new constants.
- Its queries are a fixed set, none of which can fail on a value. So it missed that a kept plan moved an `IN` list behind
  a cast that the list guarded, which a review of the code found.
- Seed 12 demanded that no temporary table be left at the end, though the manual gives those of a lost coordinator 10 minutes.
  Each is now judged by its age, and by whether a fault met its session.
- Users without administrator's rights did not read the past of the table that is replaced, since the manual leaves open
  whether a grant reaches it. That hid the open past. They now do: a refusal there needs no reason, but an answer needs a grant.
- It recorded the errors of `sys.queries` and `sys.history`, but did not judge them. Seed 18 first passed, with five `22000`
  among its counts.
- No shape had `HAVING` without groups, so it missed a lone worker's wrong answer there, which the oracles found. One has now.

## With masks, periods and derived files, on 33e4b469

One run each, on four cores, found no breach.

| Recorder and seed | Faults | Reads of copies | Of summaries | Masks | Sorts by periods |
|---|--:|--:|--:|--:|--:|
| `tests.promises`, 121 | 30 | 1,211 | 531 | 57 | 23 |
| `tests.faults`, 122 | 24 | 172 | 150 | 72 | 67 |
| The aimed one, 123 | 56 | 247 | 189 | 420 | 1 |

Derived files were deleted or damaged 57 times, but only 5 queries were seen to meet one. Not under faults: what Varve chooses
itself, materialized views, summaries of distinct counts or times, damaged masks, and backups.

## Extents, warming, policies and spares

A model that wrote none of them listed the promises, and added clients. The older ones kept their tables and shapes.

| Promise | Checked as |
|---|---|
| A bound user gets exactly the rows of today's policies and their subqueries: also in the past, through a view, from derived files, and beside others' kept plans and results | `exact`. Two tenants send everybody's texts, while conditions on two facts and a dimension change, and go on and off |
| A summary's distinct counts are exact, also after a correction or a changed row of a dimension; an index finds each row of its key; a materialized view is current | `exact`, over a table that changes a few rows each second |
| An old, truncated or damaged cache is only a miss | `exact`, `available`, `no crash`. Every run ends its faults with all three |
| A note of hot files may be damaged, cut short or outdated | The same; a client rewrites them |
| A damaged mask is refused, and brings no row back | `exact`; only those reads may get `XX001` |
| A backup is one version, with every write acknowledged before it. Old disks change nothing in the restored database | `backups`, `exact`, with `--backups`, which CI leaves out |
| The next scan resumes a suspended warehouse | `available`, `bounded time` |
| Handover, standbys and spares change no answer | `exact`, but nothing counts them |
| A period that is merged in slices keeps its rows | The aimed recorder |

**Not** checked under faults: bound users' writes, transactions and `table_changes`; what their errors reveal; users' limits;
summaries of timestamps; an index on a key that is no integer; and every promise of time or warmth, such as that a standby
spares the store.

The new summaries were first put on `sales`. It changes so often that they served 10 queries in a minute, and they seemed to slow the
building of the others. A first index was on a column that statistics prune anyway, and so was hardly used.

### The authors' changes to fault tests

| Change | Verdict |
|---|---|
| A `joined` reader, and required savings | Stricter. The other clients keep their seeds |
| A warehouse that suspends; two more operations count as nobody's | As strict. Both name that warehouse and its exact sizes, and a resume is required. Three clients got other seeds by moving down a list |
| `test_later_damage_is_refused_in_every_version` empties the caches after the damage | As strict. A sound copy from before the damage gave a right answer, which the test took for a failure. Every refusal is still demanded |
| `empty_caches` also deletes the notes | As strict: it keeps its meaning |
| `test_packed_cache.py` | New |
| **None, but the cache now has extents** | **Weaker.** Both harnesses and `test_failure_cases.py` damage each file once. That was each entry, and had become one place in 8 MB, often a hole. They now also flip a bit in every entry |
| `ReplicaHost::Failed` | Stricter. Each exit that it excuses was excused before, and now needs its code and a real take-over |
| The simulator's older shuffle scenarios keep no spares | As strict: they are what they were. Five new ones keep spares, but only one by the default rule |
| A third of both harnesses' reads force spares; eight mixes of settings in place of four; `--plain` | Stricter. Every old mix remains. A plain run requires no path, and comes on top of the other |
| `test_cut_between_workers.py` turns spares off | **Weaker:** the default no longer met the cut. Two cases with it were added |

### Runs

On three cores, at load averages of 60 to 105. Writes include repeats.

| Commit | Run | Faults | Answers | Bound by a policy | Distinct counts; look-ups; materialized | Writes | Breaches |
|---|---|--:|--:|--:|--:|--:|--:|
| 78c9c676 | Seed 131, 35 s, the first form, a backup | 22 | 2,966 | | 1; 3; 6 | 415 | 0 |
| The same | Seed 132, 150 s, backups | 29 | 5,196 | 303 | 26; 97; 27 | 971 | 0 |
| 79b28332 | Seed 134, 130 s, backups, only faults that may fail nothing, `VARVE_PAGE_CACHE_MB=0` | 20 | 6,553 | 334 | 28; 139; 23 | 1,205 | 0 |

Seed 132 spoilt 25 notes and 11 masks. Ten reads and one backup were refused for those masks. An earlier try of seed 131 waited for a
wrongly named path until it was stopped, and its record could not be judged.

A program whose cache ignores its blocks' checksums got 421 `exact`, 13 `no crash` and 5 `available` in 50 s. In that run workers
logged 32 fetches by notes. In one of CI's short runs they logged none, and nothing requires one.

## Loads, exports and what workers move

A model that wrote none of them listed the promises again, from the brief, the manual and the changes of 0.3.0. All rows above
still stand. These had no check, or none that was sure to run:

| Promise | Checked as |
|---|---|
| `ONLY_NEW` takes each object once, though loads race or their coordinator dies | Aimed: `exact`, `durable`, `exactly once`. Two clients load one growing folder of zstd JSON lines, on the coordinators that are killed |
| A bad row is set aside in its load's commit; rows name their file; a bare `numeric` keeps its places | Aimed: `exact`, in one query over both tables |
| An Iceberg or partitioned export is one version, and loads back whole | Aimed: `exact`, `monotonic`, `available` |
| An `UPDATE` survives a merge in slices | Aimed: `exact` now covers the ranks |
| Workers load an Iceberg table as one commit | As before, but now required |
| Handover, standbys, spares and warming by notes change no answer | `exact`. Each is now required, by the workers' metrics and logs, except with `--plain` or `--dsn` |

The counts show that a standby or spare was *made*, not that a query then read it. A leaver's handover is not counted, since its
log is deleted with it. In CI's short run a path may come only after the last fault: on two busy cores the faults ended after
14 s, and the Iceberg load came after 31 s. The new checks were shown to catch breaches planted in the record, not in the program.

Still **not** checked under faults here: `MARK_LOADED`, `FORGET_DELETED`, and the record of objects through restores and clones;
Iceberg's deletes; the new spellings that summaries serve; ranges implied by expressions; and overload, which nothing in these
runs causes. Layouts that Varve chooses are only in the fault harness.

### Runs

On two to six cores of a busy machine. Writes include repeats.

| Commit | Run | Faults | Answers | Writes | Breaches |
|---|---|--:|--:|--:|---|
| 37204653 | By an earlier checker | 125 | | | 0 |
| 0379b1e3 | Seed 151, 300 s, backups | 48 | 13,771 | 2,235 | 0 |
| The same | Aimed, seed 151, 120 s | 108 | 4,629 | 1,294 | 0 |
| The same | The fault harness, seed 151, `--chosen`, 12,408 operations | 24 | | | 0 |
| The same, with the counters | The short run, on four cores | 11 | | | 0 |
| The same | The short run, on two cores | 9 | | | **1** `exact`: [1560](bugs/1560-later-policy-with-older-subquery.md) |
| c94556ea, with that fix | Aimed, seed 152, 120 s; 209 loads of new objects, 106 exports | 96 | 4,793 | 1,627 | 0 |
| The same | Seed 152, 300 s, backups | 58 | 15,521 | 2,219 | 0 |
| 3f9a0b10 | Seed 153, 300 s, backups | 51 | 17,501 | 2,390 | 0 |
| 63172823, after the last fix | Seed 154, 300 s, backups | 50 | 12,227 | 1,926 | 0 |
| The same | Aimed, seed 155, 120 s | 94 | 3,513 | 1,343 | 0 |
| The same | The fault harness, seed 155, `--chosen`, 8,758 operations | 24 | | | 0 |

Three earlier short runs were not judged: the new watcher ended on an address that a fault had damaged.

In seed 153, 23 workers got a handover, 23 sent standbys, 26 kept spares and 54 warmed by notes. Before that run, any disruptive
fault could excuse a backup that found a damaged file. Now only a spoilt mask does.

On 3f9a0b10, all 22 scripts of the bugs that were known in 0.2.0 found them fixed.

## Narrower excuses, long faults and overload

Any disruptive fault used to excuse seven kinds of error on every coordinator for 15 s, which is longer than CI's short run.
excuses.py now asks whom the fault reached, how long it was, and whether that coordinator has committed since. Four new plants
show each rule. A backup that crashes, or fails beside a coordinator's fault, is a breach too.

The short runs keep their faults and seeds. They have one more client, last in the list, with the requests behind bugs 2003 and
2018. test_long_faults.py adds a run with faults of 7 s, backups, and 200 clients on one worker. A first mix of queries for
those was too light to be refused at all. With one window query over all rows, a run had 10 faults, 4,008 answers and 4,357
refusals, all of them at that warehouse, and no breach.

### Its review

A model that had not written that change read it. No old check became less strict, and no older client's seed moved. It mended
these:

- A restart of 7 s excused lost pins, although no session outlives it. Now only a silence does, and a plant shows that.
- The plant of an error after a commit relied on the run's last eight writes, which may all be repeats or definitions, or be
  too old to need the rule. It now plants its own commit.
- The crowd rested after each answer, so a fast enough worker would have refused nobody. It now rests only after errors.
- If faults ended every backup, the run failed for lack of one to restore. It then takes one more, and still judges each failure.
- `test_loads_do_not_wait_out_the_hold_of_a_lost_coordinator` asked for the cluster's status between seeing the hold and the
  kill, which gave the holder time to finish.

Still looser than the manual: after a long silence, lost pins are excused for 15 s also in statements that began later, and
any disruption excuses `57P01`. The test of the hold takes a load of over 1 s for a held one, so a starved machine may pass it
without a hold; and it needs a try to last longer than that second.
