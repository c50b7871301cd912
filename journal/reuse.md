# Reuse across versions

## The problem

About 80% of dashboard queries repeat, but a load commits every second or two. A cache keyed by version would be emptied
before most repeats arrive, and the baseline, which had none, missed a p99 of 1 s at 30 queries a second. The target was
20 times the best peer's 111. Peers' caches gave wrong answers from results cut short, from stale names, and from keys
that left something out, so the second problem was how to know that a key is complete.

## Whole results: record the questions, not the tables

| Key | Outcome |
|---|---|
| The version | Not built. Every commit to any table would empty the cache |
| Each table's last change | The first test, and enough for most hits. Alone it recomputes last month's report after every load |
| The files that survive pruning | Wrong by itself; see below |
| Every answer that the catalog gave while planning | Chosen |

The third looks safe and is not, because the optimiser bakes bounds into plans. With `k` at most 100, it turns
`k > 5000 OR v = 1` into `v = 1`. A new file with `k = 6000` is then pruned by a condition that the user never wrote,
and the old count stands. So a wrapper around the snapshot records each name look-up, summary and pruning, and a result
holds where all of them repeat. That needs no knowledge of the planner: counts from the catalog and pruning by join keys
were added later, and were covered without a change. Grants were too, since a hit looks every table and view up again
through its own session's snapshot. What cannot be asked again cheaply, such as a listing, forbids keeping the result.

Rows are kept as DuckDB's vectors and encoded for each client, so text, binary and mixed formats share an entry.

## Finding what is not stable

The bound plan is too late to look for `now()`: arguments of table functions and `AT` clauses are already values. The
binder reports every catalog entry that it looks up, also inside views, macros and `query()`, so the check is there.
DuckDB's own marks are not enough. Its source shows that `age(x)`, `current_localtime` and `current_localtimestamp` read
the clock but are marked consistent, and a cast to `TIMETZ` takes today's offset. `current_date` is in so
many dashboards that it is treated like the catalog's answers: the date is kept with the result, and compared.

## Partial aggregates: where, and how fine

Three designs ran on the dashboards with a load every 2 s, all with whole results in front: the last 123 days of the 200
million sales in 15 files, 8 workers and 2 coordinators on 12 pinned cores, 8 s at each rate in turn, the same queries.
One run each, on a shared machine whose other cores were overloaded. Commit `8c014ab` holds the two that lost.

| Cores used (coordinators + workers); p99 | 300/s | 1,000/s | 2,500/s |
|---|---|---|---|
| No partial aggregates | 0.9 + 2.8; 57 ms | 2.1 + 5.5; 597 ms | 3.2 + 5.8; 16% refused |
| On the workers, for each row group | 1.1 + 2.9; 114 ms | 2.4 + 3.7; 401 ms | 3.7 + 4.4; 918 ms, 0.7% refused |
| On the coordinator, for each file (shipped) | 0.8 + 1.4; 33 ms | 1.6 + 1.8; 41 ms | 2.6 + 2.2; 65 ms |

On the workers, two coordinators share their entries, which is the case for that design. But a query must still message
every owner, each row group costs a batch to make, send and merge, and a stolen row group misses. At 300 a second it was
no better than keeping nothing. The trial proved conditions by the file's statistics only, so it shows the cost of the
finer grain and not its gain at a window's edges, where at most part of two files is at stake.

On the coordinator a repeat after a load sends one message, to the new file's owner. The price is that each coordinator
computes and holds its own copy. With many coordinators that will matter; it was not measured beyond two.

## A key that stays put

The key is the hash of the fragment as the worker gets it, so a field added later is in it by default. Only estimates,
aliases, positions in the text and the table's name are taken out. The same bytes over the same file give the same rows,
whatever statistics led to them, so a shifted key can cost a hit but never an answer.

Bounds do shift it. They remove filters, choose `sum_no_overflow`, filter one side of a join by the other's range, and
set the domain of a distinct count, and every load raises the highest timestamp and ID. Planning without them was not
tried again: in the feasibility trial joins were three times slower. So they are rounded outwards to a power of two of at
most an eighth of the range. A year of dates then changes the key once a month. In a test whose 100 loads double a
column's range, a distinct count scanned everything again after all 100 with exact bounds, and after at most 10 with these.

A condition leaves a file's key if pruning by its opposite, or by NULL, excludes the file. That reuses the pruner, with
its care for NaN, cut strings and casts. The first version understood only filters pushed into the scan, and so missed
`sold_at > now() - INTERVAL 28 DAY` on a column without a time zone, whose constant is new in every query.

## Thousands of small files

A partial for each would make a repeat slower with every load. Rescanning small files in groups needs no merging code, but
gives a batch for each worker and does nothing for many large files. So batches are merged with DuckDB's `combine` into
one of the same form. Large and small files are rolled up apart, or each compaction would throw away the large files'
roll-up too. A fragment's first run only leaves a mark, since most never come again.

On 3,000 files of 500 rows, a grouping that ran after each of 30 further loads took 5.6 ms at the median and 9 ms of CPU,
against 23 and 68 with reuse off (4 workers, a shared machine). Listing the files and their keys still grows with their
number.

## Executions in flight

A follower waits only if the leader reads its version, or has planned and reads the same files. Waiting for any identical
query would double the time of a long one after each load. The leader reads its result before it answers its own client,
so a client that stalls holds up nobody.

The test of overload hung once its hundred identical queries became one. Tests that need real scans now turn reuse off.

## Do the tests notice?

Five checks were broken in turn: the summaries, the pruned files, the time zone, the joined files, and a condition's
NULLs. The random test caught the first four. It missed the fifth, which now has a test of its own.

## What limits it now

At 5,000 queries a second the coordinators took 5 cores and the workers 3, and 0.6% were refused. The misses come all at
once after each load, and fill the 512 places of the warehouse's queue. A miss is planned anew; keeping its plan is the
next step ([fixed-cost.md](fixed-cost.md)).

Empty caches cannot take such a rate. Started at 2,500 a second, a 12 s run had 12% refused; two runs later the same rate
gave a p99 of 252 ms. A restarted coordinator has to compute every popular query again, and nothing hands its results over.
