# Bulk loads and many small ones

Figures are from `python -m bench.loading`; [the figures of 0.1.0](figures-of-0.1.0.md#loads) have the table and the method.

## Sorting in pieces

A sorted load of 200 million rows (4.2 GB) took about 22 GB of scratch disk, nearly all of it the sort's spill, although its
files were one for each day and already in order.

A large load now reads the key columns of each file first, for its lowest and highest key and whether it is in order. Files
that overlap form a piece. A piece in order streams through unsorted; the others are sorted one after another into the same
writer, joined up to an eighth of the memory so that the threads have work.

| 50 million rows, 1.1 GB | CPU | Memory | Scratch disk |
|---|--:|--:|--:|
| One sort of everything (every day in every file) | 82 s | 5.4 GB | 5.3 GB |
| Sorted in pieces | 60 s | 2.4 GB | 1.3 GB |
| Not sorted | 44 s | 2.1 GB | 1.4 GB |

Parquet's statistics would give the ranges for free, but not the order, and only for a first key of the file's own type. For
CSV the extra pass is a second parse, so it is left out if the input fits one piece. Splitting one large file by row groups,
and reading overlapping input once for each range of keys, were considered and not built: such input still spills.

The full-disk test showed that "large" cannot be judged by file size: 8 million rows in 200 KB of Parquet counted as a small
load, took no turn and spilled. A Parquet file now counts as at least a byte for each value.

## With DuckDB's sort, slower than DuckDB except in order

Varve was level only for 50 million rows in order: 8.2 s against 8.3 s, and in an earlier run with 3 GB, 5.8 s against 6.5 s.
In pieces it takes less CPU than DuckDB (60 s against 66 s) and more time (8.9 s
against 7.0 s), and small loads lose 0.5 to 0.8 s. DuckDB reads in place and writes an unsynced local file. Varve first receives
the input, digests it and reads its keys, one file after another, and at the end waits for the last upload and the commit.
These phases were not timed apart. [A sort by columns](load-sort.md) closed most of the gap.

## 256 writers

On cores that other work oversubscribed, 256 writers made 240 to 320 commits a second, and stack samples showed 100 of them
making or removing their load's scratch folder, which locks the one parent. Folders are now lent from a pool. On quieter cores
that changed nothing that shows: `INSERT` made 818 commits a second before and 819 after, and `COPY` 727 and 637, though the
later build also compacts in the background. A commit there takes about 300 ms, and the cluster uses under 7 of its 12 cores.
