# Small steps: writes that cost what they change

[Summaries as states](summaries-as-states.md) stayed right under writes, but nobody had measured what their steps cost. They cost ten
times the goal. This entry says why, and what replaced them for all but large changes.
[Summaries inside](../docs/inside/summaries.md#steps) describes the result.

## The problem

The database was `retail` with 100 million lines and 28 chosen summaries, on eight workers and three cores of a busy machine. No query
ran. Each write was sent alone, and the figures are the CPU of all processes until they were quiet again. *Charged* is the part that
upkeep's own counter sees.

| Write, at e42b18f6 | Core-seconds | Charged | Commit, s |
|---|--:|--:|--:|
| A correction of about 600 rows, three times | 13, 17, 19 | 4.3, 6.8, 6.3 | 5.4, 6.2, 6.7 |
| A product moves to another department | 30 | 19 | 10 |
| A product gets a supplier that no summary looks up | 0.9 | 0.3 | 0.5 |
| A store gets another manager or area | 0.2 | 0 | 0.2 to 0.3 |

A trace of each query showed two causes.

- **Each step had a fixed cost of 0.3 to 0.5 core-seconds for each summary.** It was one query with three parts: the touched cells,
  the tail and the folded files. Each part numbered the classes with a window, and shuffled its groups and distinct counts. That made
  about ten stages on eight workers, for a few hundred cells. The profile was flat, and two thirds of it was charged to nobody. The
  step for a tail paid much of the same, every ten seconds.
- **Touched cells were computed from all their rows.** A store's day has late rows of nine days, so a correction read five weeks of the
  whole chain for each summary without a store. A move read two departments on all days.

The roofline is far lower. A correction has 600 rows, 2,300 with their baskets, and touches a few hundred cells of each summary. That is
microseconds of arithmetic, so its cost should be that of one small query and one small file for each summary: about 10 ms each.

## Options

| Option | On paper, or measured | |
|---|---|---|
| Exact pairs of keys in place of the box | It cuts a moved product's cells by store 20 times, but leaves the fixed cost and every cell without a store | Built, since netting also needs it to fetch few cells |
| Subtraction on the workers | It adds joins and stages to each query | Not built |
| Netting in C++ over single values | 30,000 rows, 28 summaries and 6 measures at 100 ns are 0.5 s, and each type and measure needs code | Not built |
| **Netting by SQL over rows in the coordinator's memory** | A query without workers takes about 1 ms to plan, and all types and measures work as in a build | Built |
| Negative pieces in place of masks | They still need the old cell, to prove that it is not empty | Not built |
| Storing a count of rows and of ties in each cell | It ends most doubts, but changes the files and widens every cell | Not built |

The classes of a look-up come from the maps that the coordinator already had, by a binary search for each row. So netting joins nothing.

## Results

These are from the same saved database, with 25 summaries and warm caches. The steps ran in the background, so they say nothing of commits.
The old and the new program ran an hour apart and not alternately, and other parts of the program had changed too.
`python -m bench.record.write_costs` measures in the same way.

| Write | Core-seconds | Before | Charged | Before |
|---|--:|--:|--:|--:|
| A correction, three times | 2.5, 3.6, 6.3 | 13 to 19 | 1.0, 1.4, 2.3 | 4.3 to 6.8 |
| A moved product, three times | 8.7, 9.4, 10.7 | 30 | 5.7, 5.8, 6.3 | 19 |
| The best-seller, with 3% of all rows, by large steps | 17 | Not measured | 12 | |

The totals include about 0.12 cores of a quiet cluster, for 4 to 12 s. The first move and the first correction met cold caches, and came
with over 100 core-seconds each of warming and of unfinished builds. In an earlier run, two corrections that waited for 23 summaries
committed in 2.3 and 2.4 s.

**So the goals of 1 core-second for a correction and 5 for a move are missed with this many summaries,** already at half the size. The
choice now takes about ten. With seven, on 30 million lines, a correction took 1.8 to 2.6 in all, and a move 1.4.

Under traffic on 30 million lines, upkeep then took 0.10 of a query's 6.1 ms on `retail`, with writes at a third of their pace on three
cores. On `marketplace` at the full pace, the steps' queries took 1.6 core-seconds in 78 s. Loads every 1.5 s added about one file to each
query. What that costs was lost in the machine's noise of 15%, and a profile showed no function that grew by more than 0.6%.

## Checks

`tests.faults.summary_histories` ran twice, with two writers, a loader and four readers on two coordinators. It compared 125,073 answers with
those from rows, three in ten rounds at a past version, through 572 writes and 47 kills and pauses. All were equal, and a summary served 90%
of those that were explained. Its table has 180,000 rows, so it seldom takes a large step.

Eight mistakes were planted, one at a time: each of the five doubts left out, sets without their values' other rows, counts without the
changed rows, and no search for spreads. `test_small_steps.py` failed on each.

## What went wrong

1. **The first version limited each fetch with `LIMIT`,** which took it off the kernels. A product's rows cost 416 ms in place of 253.
   The cursor is now simply closed.
2. **Doubts are the main cost of a move, which we had not expected.** A summary by week stores one of its own days for each cell, and a
   lost row has that day one time in seven. Letting a cell keep a day that is no longer its own looked free. But a later move of that day
   would not find the cell, and deleting the day could leave the member outside the table's bounds. So the rule stays, and any row of
   the cell that is at hand takes over.
3. **Sets were at first always in doubt.** The choice had meanwhile come to prefer them, so they are netted too.
4. **The new class had the name of another in the same namespace.** The linker took one's destructor for both, and coordinators crashed at
   random. The step's own tests passed, and so did two runs of portals.
5. A test that raced a sort showed two old gaps. A write that had to catch up never stepped again, and one that was going to undo a
   compaction could not be staged on the newest version. Both committed without their states. Both now bring them.
6. Sending a load's 9,000 baskets to the workers inside a plan cost the coordinator 150 ms. Values that fill their range are now sent as
   that range.
7. Four fault runs of nine failed, because `OPTIMIZE` reported the error of a step that had met a spoilt file of cells. A lost derived file may
   cost only time, so the summary is now built from rows.

## Two leads

- *A summary stops serving after its columns swap names.* It does serve, under the new names, as an index would. The manual now says so.
- *And after `ALTER TYPE`.* That was true of extremes and of wide sums, whose types are part of a measure. `ALTER TYPE` now declares the
  summary again with the new types. Measures of expressions keep theirs, since a declaration does not keep its text.
- A table that could never build its summary kept the states of tables that had let go, as a start. It now drops them once it has failed.

## Not built

- **At 20 billion lines a move still scans two columns of the whole table,** for the product's rows and for their baskets. At the measured
  0.25 and 0.7 core-seconds for 100 million rows, that is about 200. A sorted copy and an index of baskets could find both. Pairs do not
  skip row groups either. A correction does not grow with the table, except for the search of a scattered counted column.
- Dear queries do not wait for a missing step (T4), copies are not states (S7), and states are logged whole. None showed in the traces.
