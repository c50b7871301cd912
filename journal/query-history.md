# Where the query history is kept

`sys.queries` has a coordinator's last 10,000 statements, which is ten seconds at full rate. An auditor needs a month. The history had to live in the store, cost
under 3% at full rate, delay no query, show a user no more than `sys.queries` does, and let an administrator delete from it.

## The options

Only the last was built. The first two were given up on paper.

| Option | For | Against |
|---|---|---|
| A hidden table that coordinators append to | Workers scan it. `DELETE`, compaction and backups come for nothing | **Each save makes a version.** A reader of the manual who types `AT (VERSION => 3)` a minute later would meet another version, and an idle database would wake its warehouse to compact. Hiding the work of a bound user needs a view with its maker's rights |
| Parts in the registry of derived files | It has no versions, and workers scan its files | Everything there is claimed by a table, and may be dropped when it is damaged or in the way |
| **Segments beside the catalog** | It makes no version, and one function decides what a user sees of both tables | The coordinator reads them alone, and a delete needs its own protocol |

## One rule for all changes

The first design let the owner rewrite its open segment from memory. A delete then had to seal the segments of all coordinators first, and one that was cut off
could bring the rows back. Now the owner and the deleter do the same: read the highest revision, create the next with `If-None-Match`, and read again until
there is nothing left to change. A save costs six requests every 10 s. A write that lands late is either a valid successor or not the highest.

Segments are filed under the hour in which their statements began, and not the time of the save. So a condition on `started_at` skips segments without
trusting any clock, also for a statement that ran for a day.

A statement's tables are whatever it looked up in its snapshot. That covers kept results, views and writes without a hook in each. It also names tables that
a policy read, so only administrators see the column.

## What it costs

One coordinator ran 40,000 `SET` statements of 700 bytes each, alternately with the history off and on, on a crowded machine.

| The coordinator's CPU for a statement, µs | First | Second | Third |
|---|--:|--:|--:|
| Off | 37.8 | 46.5 | 57.0 |
| On | 38.0 | 64.5 | 67.2 |

The worst pair differs by 18 µs, which is 0.2% of a portal's query of 10 ms. The portals were not timed both ways. With a store latency of 27 ms, reading those rows took:

| Statement | Seconds | Of the coordinator's CPU |
|---|--:|--:|
| `count(*)` | 0.58 | 0.09 |
| A `LIKE` on the text | 0.68 | 0.14 |
| All columns | 0.88 | 0.40 |
| A delete of 47 rows from all segments | 1.45 | 0.42 |

So a scan costs 2 to 10 µs a row on one thread. By that figure, a day at 1,000 statements a second takes over three minutes. It was not timed at a million
rows or more. The remedy would be Parquet segments that the workers read.
