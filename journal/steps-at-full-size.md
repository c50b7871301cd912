# Steps at full size

[Small steps](small-steps.md) were tuned on `retail` with 100 million lines. At 200 million, `marketplace` then
[lost most of its summaries](full-size-runs.md): corrections waited their whole 15 s, and the coordinator used 4.5 cores at any rate.
This entry has the causes, and what each cure gained. [Summaries inside](../docs/inside/summaries.md#steps) describes the result.

## How it was measured

Each portal had its settled 200 million lines and eight workers, on five or six cores of a crowded machine. After a warm-up, each write
was sent alone, and the figures are the CPU of all processes until they were quiet. That includes the statement itself, and about 0.1 cores
of an idle cluster. A trace gave each query of upkeep with its CPU, rows and bytes. **Each program ran once, and not alternately,** and other
parts of the program changed in between. So only large differences count.

## The regression had two causes

The guess had been that small steps ran on the coordinator for the index of 63 million cells. That was wrong, and the index was not even
built in most of those minutes.

1. **A window drew all facts to the coordinator.** Its profile was DuckDB's join and aggregate, fed by rows from the workers. The query for
   cells numbered a look-up's classes by `dense_rank`, which ends on the coordinator. The numbers of 800,000 listings are over the 4 MB that
   may travel inside a plan, so the planner gathered the other side too. That hit every build, fold and large step by category or brand.
   `retail` has 50,000 products, and never showed it. [The numbering had never gained anything](summaries.md#what-failed), so plain joins replace it.
   For 4.5 million rows, the coordinator's CPU fell from 886 to 17 ms, and what it received from 17 to 0.4 MB.
2. **A moved listing took a large step.** Its 250 rows lie on 250 days, and a class can have too many members to list. The condition for touched
   cells then passed 1.1 million of 3.5 million cells, which is too many to net. The large step ran past the 15 s, and started again in the background.
   The next correction made that state lag behind both a change and a move, which small steps could not take at all. So most summaries never caught up.

| Way to find exactly the cells that lose a row | |
|---|---|
| More tests of pairs and triples in SQL | They must list the members of each class. The lists for pairs already reached 2.3 MB |
| A join of the cells with the dimension | It needs the earlier version's classes, and more stages |
| **The workers test a hash of the plain keys, and the coordinator sieves by classes** | Built. The maps of classes are in its memory anyway |

## What a write costs

These are core-seconds, without any role that took under 0.25. Each column adds to the one before.

| | Plain joins | Exact cells | Revised maps, copies | Former classes |
|---|--:|--:|--:|--:|
| `marketplace`, a correction | Missed the 15 s | 1.4, 2.9, 7.7 | 0.7, 1.0, 2.5 | |
| A moved listing | Missed the 15 s | 5.7, 7.1 | 2.3, 3.0 | |
| `retail`, a correction | 3.6, 4.1 | | 2.2, 3.0, 4.9 | 1.7, 1.8, 2.3 |
| A product's supplier | 4.9 | | 2.5, 2.9 | 2.5 |
| A product's subcategory | 10.5 | | 8.8 | 11.9, for another product |
| A store's area | 18.4 | | 21.3 | 12.8, to another area |

The first two cells were measured under traffic and beside builds. Corrections of `marketplace` now commit in 0.9 to 1.7 s, and those of `retail` in 1.4 to 1.9.
With all writes at their full pace and no queries, the cluster took 0.34 cores on `marketplace` after the third change. On `retail` it took 0.57 already after the first. Both
are under a twentieth of the 12 cores. So once builds have ended, **writes and their steps explain only a small part of the workers' CPU that belongs to no query.** The rest comes only with the queries.

- **Revised maps.** A moved listing made four maps of 800,000 members anew, and again after its commit. Maps now go by their files, and only masked and added rows are read.
- **Copies.** The 2,050 rows of a product lie in most row groups, so fetching them read 1.7 GB of cached columns. From the copy by supplier it reads 12 MB.
  The fetch used to ask for the columns of every summary that looks products up, and now only for those in which the product moves.
- **Former classes.** A large step computed both areas again. Without distinct counts, the new area only needs further pieces.

On `tools`, steps were a small part of its corrections' 1.4 to 7.6 core-seconds. Most went to finding 25 random keys, before
[Bloom filters were kept on the disk](tools-at-full-size.md).

## Places, which were built and taken out again

A move still scans whole columns for its baskets, and once more for each summary with cells in doubt. On `retail` those are five scans of 0.7 to 1.5 GB.
A condition in SQL cannot skip row groups there, since a product has about every day and every store. So 53ccd1bb gave each file a region with the stores of its own days.
A *place* is one store's day. That commit reads only places for three things: the moved rows' baskets, if the facts prove that each has one place;
a *witness* that a cell in doubt has another row; and the rows of a store's cell that stays in doubt.

Its tests passed, but **it never ran on a portal with summaries,** whose oracle has caught what tests missed. So 471f8b40 took it out, and reverting that brings it back for such a run.
A table of 24 million rows had 600 shops, eight weeks and three summaries. One item with about 60 rows moved six times,
alternately without and with places:

| | Without | With |
|---|--:|--:|
| Cached MB that the step's queries read | 292, 302, 253 | 116, 70, 72 |
| The workers' time for them, ms | 394, 749, 334 | 229, 252, 275 |
| The coordinator's CPU, ms | 177, 146, 165 | 163, 188, 174 |

At 200 million lines a product's rows are in most row groups, so little can be gained. At 20 billion they are in 4%. Even with places, two parts of a move grow with the table: finding
its rows where no sorted copy has their columns, and a cell without a store that loses an extreme or has no witness.

## What failed

- **Pairs became harmful once cells were sieved.** One correction sent lists of up to 2.3 MB, at over 100 ms of the coordinator each. A small step now lists at most eight pairs for each row.
- **Fetching the rows of cells in doubt** mostly passed its limit, and the scan then ran again as an aggregate. Without the window, the aggregate alone is as cheap, so the first way is gone.
- **A writer that folds only 2,048 cells** left the deleted values of a small summary under a mask, which a test of collection noticed. It now folds as many as it writes, up to the old 16,384.

## Not built

- **Cells still store a member of their own rows, and that is the main cost of a move.** One lost row in seven has the stored day of its week. Letting a cell keep a member that
  has left would end those doubts. But the table's bounds would no longer hold for cells, and `VACUUM` would have to find such members.
- **Dear queries do not wait for a missing step.** At this size no write misses its step any more. A waiting query would also count as backlog in its warehouse's queue, and
  have cheap ones refused, unless it first gave up its place. At two billion lines with small caches, most moves did miss the 15 s with only the first two changes, so the wait may still be needed there.
- **A move's scans do not give way to tiles.** In one open loop of `retail` at 70% on a crowded machine, the tiles' p99 passed 1 s for about 8 s after a product changed its subcategory, and briefly after a store's move.
  Running a writer's step at the pace of long queries may end that, but was not tried.
- **A compaction still takes its files out of a sorted copy** until their part is built again. Corrections only mask, which copies serve, and indexes are states.
- **A deleted row makes an index seek its key in the whole table,** since it may have been an extreme. Keeping the wider extent would be free, but would keep erased keys.
