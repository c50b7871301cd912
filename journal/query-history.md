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

That was not enough for erasing. A revision's key was free again once its successor existed, so a paused writer's request could create it anew, with texts
that had been deleted meanwhile. No query showed them, but the store had them until the next save or the hourly sweep. A unit test that holds a write back showed it.

| Remedy | Why it lost or won |
|---|---|
| Empty old revisions in place of deleting them | A coordinator would leave 260,000 keys a month, which each long read must list |
| Encrypt each segment, and destroy its key at a deletion | It needs nothing new of the store, but keys need a protocol of their own |
| **One object for each segment, replaced with `If-Match`** | A late write names a content that is gone, and fails. Revisions and their sweep go, and a save costs two requests. It won at first, and [was taken out again](query-history-index.md#without-if-match) |

The first two were only reasoned. S3 and MinIO have such writes, and a coordinator tried them before its first save. The same reading found that a save which
failed was passed over in silence, so that a deletion missed those statements. It now fails the read or the deletion.

That left a coordinator that has dropped out, a wrong date and lost objects, which [the index of the history](query-history-index.md) deals with.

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

## At 1 and 100 million rows

`python -m bench.record.history_costs` runs 20,000 tiles of 200 bytes, and files copies of their segments under the last 700 hours. The store's latency was 27 ms, and the machine was crowded. The figures are
seconds, with the core-seconds of all nodes and the store in brackets. The first column has the range of three rounds, and the second one round.

| Statement | 1 million rows, 33 MB | 100 million rows, 3.3 GB |
|---|--:|--:|
| The last hour by label | 0.28-0.47 (0.04-0.08) | 0.45 (0.08) |
| `count(*)` | 2.9-3.5 (1.4-1.6) | 339 (149) |
| CPU by label | 3.2-4.2 (1.7) | 349 (177) |
| A `LIKE` on the text | 3.0-3.5 (1.5) | 346 (171) |
| A delete of one statement, by its text | 3.9-5.0 (2.4) | 737 (389) |

So a condition on `started_at` makes the size not matter, and a full scan reads 300,000 rows a second. Half of that is waiting, since eight segments are fetched and only then parsed. The large delete ran
while the machine was at its busiest. The coordinator had taken at most 290 MB when that was under way.

A day at 1,000 statements a second takes five minutes to read. Fetching ahead would halve that at best. The remedy would be Parquet segments that the workers read, which was not built.
