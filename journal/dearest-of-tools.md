# The dearest shapes of `tools`

## The problem

At 200 million lines, `tools` took 20 to 24 ms of the workers' CPU a query, where 1,000 a second on 12 cores allow about 9. The guess was that joins of two
facts still made half of that, and that a better join would remove most of it.

All figures here are from 80 million lines, with eight workers on six cores of a very crowded machine, and writes at half their pace. None is from the full size.

## Where the time went

**The CPU of a query halves in the eight minutes after a start.** Five loops in a row took 14.9, 10.0, 9.8, 7.5 and 7.1 ms of the workers, though the first
also built two summaries, and the machine became somewhat quieter. After another
start, upkeep with the proofs of [agreements](agreements.md) was 30 of the first 473 core-seconds of all nodes, so proofs are not most of that. Once they existed, nearly every join
of two facts with a filter to carry had it carried.

Of the later 7 to 10 ms, `sys.queries` explained 3.7. A restaurant's tile is charged 0.9 ms and takes about 1.8. The 3.7 ms divide like this:

| Shape | Share | A row takes |
|---|--:|---|
| Looker's symmetric sums, mostly of a country or the firm | 22% | 290 ns for each row that is shuffled |
| Ad hoc spans of customers | 11% | 100 ns |
| Ratings by lateness, ad hoc lines, the ratio of two facts and Cube's multiplied measures | 17% | |
| Left joins by a window of validity | 8% | |
| The other 30 shapes and ad hoc queries, none over 5% | 42% | |

**The roofline.** A shuffled row of 32 bytes is copied about six times, which would take some 10 ns from memory. A join of row group with row group would take an estimated 30 ns.

## What each change gained

These are milliseconds of the worker processes' CPU a query. Two clusters of one store, of 60fdef5b and of the later program, were asked in turn. The later program had
all changes of the day, and each row names the shapes whose profile points to the change.

| Change | Shapes | Before | After |
|---|---|---|---|
| Flagged rows are listed without `vpcompressq` to memory, which Zen 4 runs in microcode | The 12 dearest cards | 105, 119, 109, 111 | 93, 90, 94, 93 |
| | The 10 dearest best-sellers | 78, 79, 77, 82 | 74, 72, 73, 72 |
| Also a kernel for `IS DISTINCT FROM`, which [an open end](sql-of-tools.md) becomes | Ad hoc, by plan | 345, 325, 360, 328 | 232, 228, 247, 240 |
| | Dishes by the plan then | 180, 180, 168, 175 | 128, 113, 113, 117 |
| A window of facts with a feed is sent to its join | The ratio of two facts, with 1.4 million refunds and a load for 14 queries | 63, 64, 63 | 33, 33, 33 |

The last has a price. Where no load comes, a brand's year takes 32 ms and took 9. The rule goes by a small last file, since asking when a table last changed
costs a round to the replicas.

A join's few keys now also use Bloom filters in a table of over 16 full files. The catalog counts the values of one file, and the planner had set those against the rows of all.
That has a test and no figure.

## What failed, or was not built

| Option | Outcome |
|---|---|
| Grouping customers by an integer that is looked up, written by hand | 90, 195, 580 and 1,520 ms for four windows, against 67, 182, 400 and 1,180 by the UUID. Each worker sees a customer only two or three times, so grouping before the shuffle spares little |
| Fetching the texts of a shuffle's rows early | Copying stayed at 11 to 12% of a join by texts. It was dropped |
| Charging the indexing of a fed table in the cost of a look-up | No plan changed, since a window is estimated at a fifth of its files |
| The first estimate of a table's keys | It passed its test and changed nothing on the portal, whose count was of a loaded file that was larger than any sorted one |
| A join of row group with row group | Not built. Symmetric sums count each order once, so their rows must meet by the order's key anyway, unless that is proved unique. The shapes that would gain are 13% |
| Tuning the shuffle | Its profile is flat. No function of the symmetric sums has over 6%, and the system has a fifth |

## What is left

The changes together spare an estimated tenth of the workers' CPU, so they do not reach the goal. Wide joins of two facts cost what they did. The probe
that asks whether a proof's keys repeat takes 200 ns a row, as much as the proof itself, since it groups unique hashes before it shuffles them.
