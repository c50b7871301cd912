# The pace and quality of the choice

## The problem

Without set-up SQL, the retail portal should hold 700 queries a second after ten minutes. **It does not yet.** Everything is
now built in six, but an open loop that began overloaded stays so.

All runs have 200 million lines, 12 cores, writes and a cold cache, on a machine whose load was 40 to 85. Each row is one run, and
later rows include other changes to the engine, so no change was measured by itself.

| Design | Loop | Sorted, s | All built, s | Queries/s after 9 or 10 minutes |
|---|---|--:|--:|--:|
| [The first](choosing-derived-files.md) | Closed | 340 | 540 | 190 |
| Traits, and hurried sorts | Closed | 240 | 420 | 467 |
| No claim for unbuilt copies; windows weighed | 700 | 240 | 510 | 673, with 4% refused |
| Hurried scans; another seed | 700 | 220 | 445 | About 430 |
| Probes past admission; that seed | 700 | 220 | 365 | 409, with 8 cores busy |

Only the last run's answers were checked: 8, which agreed. Its derived files took 3.24 GB beside the table's 6.8.

## Causes

| Cause | Now |
|---|---|
| A sort's threads inherited the least priority from a scan thread that seemed stuck | Upkeep *hurries*, at the queries' priority, if a choice spares three quarters of a busy table's cost |
| The copy was sorted by product, since a supplier's 60 ranges seemed nearly as good as one. Its tiles took 35 ms | Each further range costs a thousandth of the table. They take 2 ms |
| The copy lacked three columns, as its size was overestimated. Later a narrow one from the first 250 samples stayed | A position counts 1.5 bytes, and an unbuilt copy is chosen anew each time. It gets the set-up's 15 columns |
| Summaries were built before the sort, and again after it | A hurry sorts first |
| Keys were taken to be even, so late rows seemed to multiply the cells | The estimate uses each key's real skew |
| Growing four seeds gave many near twins | A search over bit sets adds, widens or drops, whichever spares most for its price |
| A sum with a new constant in each query got 700 measures | A trait must be asked for repeatedly |
| A day's window weighed as much as a year's | A sample has the rows that pruning left |
| A probe queued like its query, and those that waited for it gave up and read rows | Probes skip admission |
| Queries of small tables took the sampler's turns. Under faults, restarted coordinators then chose nothing | They are not sampled |

A replaced summary serves until its successor is built.

## What building costs

At 30 million lines, the set-up's sort takes 133 s of CPU, its copy 51 and its 14 summaries 83. Scaled to 200 million, that is
1,800 s, or 150 s of all cores. All three are as dear as before. The sort's profile is flat, and zeroing new pages leads it with 11%.
One scan for many summaries, and coarse ones from fine ones, were not tried.

A hurried sort gets about five cores. Giving it 12 encoders in place of 8 changed nothing.

## Other schemas

15 million rows on 3 cores, reuse off, with the third row's design. CPU in ms a query, over 10 s each.

| Benchmark | Nothing chosen | Worst while building | After 80 s |
|---|--:|--:|--:|
| dashboards | 2.1 | 3.7 | 2.2 |
| plays | 13.8 | 24.4 | 8.7 |
| trips | 7.6 | 26.5 | 3.4 |
| parcels | 5.0 | 12.7 | 3.6 to 5.7 |
| unclustered | 5.7 | 23.1 | 8.8 |

So a short run loses far more than a tenth. Their estimated gains were 43 to 64%, which is why a hurry now needs 75%.
With everything built, unclustered took 5.1 ms against 5.3, but the order alone cost it 7.9, presumably as short windows read whole periods.
The choice of an order now counts that. Unclustered was not run again afterwards.

## What is left

- In the last run, finished queries of the chain took 9 ms of a mean of 18, and 5 of those had no derived file. Half of that is ad hoc.
  Why four cores idled beside a full queue was not found; other work may have had them.
- The overload refused about half of the corrections and changes of dimensions.
- Minor additions were not built during an overload, since they give way.
- The choice knows neither summaries that serve as indexes, nor what the cache's own reordering already spares.
