# Rewrites, restores and clones in the catalog

All figures are measured with `catalog_bench` (method in [file-index.md](file-index.md)), one run each, at a load average
of about 110 on 32 cores. The choices between designs were reasoned; only the chosen ones were built.

## One meaning for a write

At first a write's effect on a table was a summary: truncated or not, and files appended. A transaction's own view was a
second implementation, laid over the committed table. With deletes, restores, clones and renames in any order inside one
transaction, the summary needs a rule for each pair, twice.

The index is immutable and a copy costs O(1), so a write is now simply carried out on a copy (`TableChange`). Committing
swaps the copy in, and the transaction's view is the same copy, made from its own snapshot. A refusal leaves nothing to
undo. The price: each statement of a transaction replays the earlier ones, a large clone included.

## Files that tables share

| Option | Verdict |
|---|---|
| A clone points at its source's index at one version | O(1), but the source's collection must know its clones, their clones, and which files each has since removed. Public reports of lost data (Iceberg 13568) come from following such branches wrongly |
| Mark and sweep over all tables in each round | Simple, and O(all files) under the lock that queries need |
| **Each table has its own entries, and a file counts them** | Chosen. Collection stays per table |

Counts are kept as runs of file IDs, and only for files with more than one entry, so an uncloned table pays nothing and a
clone adds a few runs. Entries are copied, 56 bytes each; statistics are shared by whole segments.

| Files | 82,048 | 1,002,058 | 8,002,051 |
|---|---|---|---|
| Remove one old file, median | 7 µs | 6 µs | 8 µs |
| Restore to 1,000 versions ago | 0.3 ms | 0.2 ms | 0.2 ms |
| Restore that removes half the files | 9 ms | 120 ms | 1,160 ms |
| Restore that brings that half back | 4 ms | 78 ms | 553 ms |
| Clone | 5 ms | 47 ms | 295 ms |

A restore is the difference between two versions, not a new tree, so it costs what changed and `table_changes` reads only
that. The large cases hold the catalog's lock for that long on every node, and a coordinator does the work twice: once to
check the statement and once to apply it. UNDROP is a clone of the dropped table's last version, under a new table ID.

No check against the condemned files is needed. A version's record and its files are collected in the same round, so "the
version is still there" at the moment the command is applied proves it. In the simulator, half the repairers give up their
pin before they commit, and the oracle objects to any version that names a file once condemned.

## A repair under a load every second

A DELETE must equal running it at its commit version, so it conflicts with any load that brought matching rows.

| Option | Verdict |
|---|---|
| Conflict if the table changed at all | What there was. Starves once the statement takes longer than the gap between loads |
| Order the DELETE before the loads that it missed | Never starves, but a matching row acknowledged before the DELETE survives it |
| Hold loads back while it commits | Loads must never wait on a repair, whose coordinator may have died |
| **Log the predicate, and catch up on the rest** | Chosen |

The commit carries the scan's pruning predicate, and conflicts only if a file that came or went since may match by its
statistics. Deleting one load or one past day then never conflicts. Otherwise the statement takes the difference between
the two versions and works on the new files alone. A statement that matches every new load still needs one gap between
loads as long as its last pass, and one commit. If the versions in between have expired, the answer is "conflict".

## Compaction must not fail a user

A transaction deletes from file F while compaction merges F and G into H. The delete's files are now useless.

| Option | Verdict |
|---|---|
| 40001 | The user's result would not differ, and background work would be failing foreground work |
| Run the statements again at COMMIT | The client has already seen their row counts, and they may not be deterministic |
| Compaction skips files that open writes use | No coordinator knows the others' writes without a log entry for each |
| **Undo the compaction in the user's commit** | Chosen: remove H, bring back G, and go on. No data is read |

It needs G to exist still, and G may be younger than the transaction's snapshot. So a pin now also keeps the inputs of
every later compaction of its table. What is undone is a whole version. If another user has since rewritten any of that
version's outputs, the conflict stands, even if they touched different rows.

`tests/unit/catalog/row_model_test.cpp` races late writers against a model that knows rows and not files. It requires that
no write is refused when only loads and compactions came between.

## Columns

Files name columns by ID, so adding, dropping and renaming touch nothing. Widening is allowed only where the order keys
in the statistics stay the same bytes; a decimal with another scale would prune wrongly.

A load that races with `ADD COLUMN` would be harmless, but one that races with `SET NOT NULL`, or with a restore to a
narrower type, is not. One rule covers all of them: files cannot be added if the columns changed since the writer's
snapshot. `SET NOT NULL` is decided from null counts when the command is applied; a scan beforehand would starve under loads.

Missing statistics mean "unknown", which is safe but made a filter on a new column visit every old file. Each file now has
one more hidden statistic, the highest column ID that it can hold, and a condition on a later column is judged as on NULL.

The birth version and the two hidden statistics raised the catalog at 8 million files from 2,002 to 2,085 MiB resident, and
its checkpoint from 1,422 to 1,471 MiB. That is past the 2 GB aimed at.

## Views

DuckDB matches a view's columns by position and refuses the view once a type differs. With its check off, `SELECT *` over a
table that lost a column would put values under the wrong names. It also resolves a view's tables along the reader's search
path. So the stored text is made self-contained: the binder reports the offset of each name that it looked up, which tells
tables from WITH queries exactly, the schema is inserted there, and a query with a star is wrapped in a list of names.
Printing DuckDB's parsed tree back to SQL would have been shorter, but makes every view depend on that round trip.

Views and schemas are entries of the same kind as tables, without files. Versions, retention, pins and transactions came
with no further code.

## What the random test showed

`tests/integration/writes/test_random_writes.py` has found no wrong answer; 20 seeds were run, 19 of them with faults, of about 750
versions and 5,500 reads each. Its own first versions were weak in three ways, each seen only by counting what a run did:
no table ever had enough small files to be compacted, up to two thirds of the final reads had expired and so proved
nothing, and most runs ended before any fault had left a commit's outcome unknown.

With pauses longer than a lease, one run of eight failed: a plain query got 72000 for its own version. The test had
forbidden what a closed lease allows. A transaction that waits 3.5 s while its table is updated, under a lease of 2 s, shows
that both conditions are needed:

| Retention | Its coordinator is paused for | Its next query |
|---|---|---|
| 2 s | 3 s | 72000 |
| 1 day | 3 s | Right answer |
| 2 s | 1 s, or not at all | Right answer |

The first correction accepted 72000 and 58P01 from any step that took longer than a lease. That was too wide: a step can be
slow because a worker died, and it excused a missing file of a table with a day's retention. Any write could also get 72000,
even without faults. Now each such error is checked after the run: the statement's own coordinator must have been paused
for longer than a lease while it ran, and a table that it read must have a short retention and a version old enough to have
left it. Only a write that names a past version may get 72000 otherwise, and a read `AT` a version of a short-lived table.
Nine runs with faults gave four such errors, all 72000, and each met both conditions.
Starting such a query again at a newer version, if it has sent no row, would be kinder and is not built.
