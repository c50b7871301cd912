# Reuse that cost more than it saved

## The problem

With a sort order, a copy and summaries, the retail portal was dearer with `result_reuse` on than off. A store's year reads
about 12,000 rows of each of 56 files. To keep a partial aggregate of each, the worker ended a batch for each, and the
coordinator merged them all. Top products also lost the worker's top-N, since a batch that is kept must hold every group.

## Figures

CPU in ms a query, at 200 million lines, on a machine with a load average of 80. These are single runs of 30 s without writes, on
different seeds and with caches still filling, so only the coordinator's column says much.

| | Worker | Coordinator |
|---|--:|--:|
| Reuse on | 24.0 | 8.6 |
| Reuse off | 17.8 | 4.3 |
| Reuse on, but no partials of such scans | 9.4 | 4.2 |

## The options

| Option | Verdict |
|---|---|
| No partials on a sorted table | Not built. A table can get its order unasked, and dashboards that do read most of its rows would lose them |
| Partials only of files that were asked for before, as for large ones | Not built. Each store asks again soon, and merging 56 kept batches costs about what its scan does |
| **None where the estimate is under 100,000 rows for each of 8 or more files** | Chosen. That is already the size below which a file gets no batch of its own |

The rule first sat only where partials are kept. The planner went on gathering all groups for their sake, 1.2 MB for one
store's top products, so it now asks too.

For derived files the count of 8 [was later dropped](cost-of-a-query.md), since a summary has few.
