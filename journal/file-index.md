# The file index

## Problem

Every query turns "table, version, filter" into a list of files. The target is one table of 8 million files with
600,000 retained versions, pruned in under 5 ms at any of them, while commits arrive and without their cost growing with
the table. Replicas and coordinators each hold the whole catalog, so it should also fit in 2 GB.

## What was built

One tree for all versions of a table (`src/catalog/files/file_index.h`). Leaves are segments of up to 128 files in commit
order, each file with the range of versions in which it is live. Above them are summaries of up to 32 nodes, with the
enclosing bounds and version ranges of each. Nodes are immutable: a commit rebuilds one path, and a query copies the
root pointer under the lock and prunes outside it.

Statistics are stored by column, one string for each column of a node, in the same bytes in memory and in a checkpoint.
That string is the unit to load on demand later. Keys are cut at 32 bytes. The index answers "none", "some" or "all" and
never gives out an exact minimum, so a cut bound cannot become an answer.

TRUNCATE starts a new tree (a *generation*) and touches no file. Removing one file rewrites its segment's version
ranges and shares its statistics. Clones and restores share segments' statistics; see [repairs.md](repairs.md).

Considered and not built: a root for every version. A path is an estimated 20 to 40 KB, so 600,000 of them would take far more
than the files do.

## Method

`make build TARGET=catalog_bench && build/bin/catalog_bench FILES`. The table is synthetic: 20 columns, of which order
ID, date and store follow the load order, and 13 files to a commit. Commits go through `Catalog::Apply`, and their times
include building the command. Each read pins, finds the table at a random version in the newer half and prunes.
All figures are measured, one run each, on one thread of a 32-core AMD EPYC with a load average of 15 to 27 from other
work. Two runs of the same binary differed by up to a factor of two, so only larger differences mean anything.

## Shape, at 1 million files

| Files a segment, nodes a summary | Commit of 1 file, median | Keep 10 files, p99 | One store's month, p99 | Resident |
|---|---|---|---|---|
| 128, no summaries (every segment is judged) | 104 µs | 40,174 µs | 65,640 µs | 262 MiB |
| 32, 32 | 81 µs | 15 µs | 353 µs | 299 MiB |
| **128, 32** | 104 µs | 15 µs | 326 µs | 263 MiB |
| 512, 32 | 401 µs | 26 µs | 1,342 µs | 256 MiB |
| 128, 8 | 111 µs | 16 µs | 382 µs | 263 MiB |
| 128, 128 | 117 µs | 21 µs | 292 µs | 263 MiB |

The variants differ only in `kSegmentFiles`, `kSummaryFanout` and `kMaxRows`; the first skips `Judge` above the leaves.
Summaries are what matters. Their width does not. Segments of 32 prune as fast and commit a little faster, but take 14%
more memory, which is the scarce thing here. Segments of 512 save little and make every commit repack four times as much.

## Packing

The first packing (commit d4c6175) stored one common prefix for a column's minimums and maximums together. That guess was
wrong for most columns: in a file of millions of rows, an unsorted column runs from about its lowest to about its highest
value, so minimums resemble each other and not the maximums. With a prefix for each, 1 million files take 261 MiB instead
of 322, and their checkpoint 177 MiB instead of 236.

## Growth

| Files | 82,048 | 1,002,058 | 8,002,051 |
|---|---|---|---|
| Versions | 8,321 | 79,091 | 617,552 |
| Commit of 1 file, median (66 to 98 µs on a nearly empty table) | 124 µs | 145 µs | 163 µs |
| Pin and find, p99 | 1 µs | 3 µs | 7 µs |
| Keep 10 files, p99 | 11 µs | 24 µs | 34 µs |
| Keep 1,000 files, p99 | 89 µs | 135 µs | 128 µs |
| Keep up to 100,000 files, p99 | 6.4 ms | 12.1 ms | 5.7 ms |
| One store's month, p99 | 0.3 ms | 0.6 ms | 0.5 ms |
| One store over all time, p99 | 0.3 ms | 2.6 ms | 32 ms |
| Resident | 34 MiB | 261 MiB | 2,002 MiB |
| Checkpoint | 14 MiB | 177 MiB | 1,422 MiB |
| Copy for a checkpoint, on the log's thread | 0.4 ms | 7 ms | 59 ms |
| Save, load | 0.05 s, 0.04 s | 0.8 s, 0.9 s | 4.8 s, 5.3 s |
| The round in which every version expires at once | 8 ms | 39 ms | 222 ms |

## What came of it

These figures are of the first form. Memory, checkpoints and pauses did not meet the target, and
[large-catalog.md](large-catalog.md) says what changed. One limit remains: **summaries follow commit order.** A filter on a
column that is sorted only within each day (the 32 ms above) visits every day. One on an unsorted column visits every file.
