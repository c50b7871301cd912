# Masks

Designed together with [derived files](derived-files.md). All up to "What follows" was written before the code.

## The problem

One changed row rewrites its file, which is then cold everywhere. In 0.2.0, a `MERGE` of 10,000 rows, 100 of them old,
took 18 to 24 s and wrote 917 MB. On an overloaded retail portal, a small `MERGE` every 20 s raised the missed queries
from 16% to 37%.

## The decision

**A masked file is a new entry of its table, whose ID is the mask's.** The entry points at the data file. A change is the
`Rewrite` that exists today: it removes the entry that it saw, and adds the masked one and a file of the new rows.

A mask is an immutable, checksummed object under `data/`. It holds all deleted positions of one data file, not only the
latest, so a reader needs one mask and no chain.

## Invariants

1. **An entry's ID names its live rows, for ever.** So a snapshot is still a set of IDs, and whatever is keyed by them
   (results, partial aggregates, joined tables, derived files) stays right without knowing of masks.
2. **Bytes are named by the data file's ID:** placement, the cache, footers, forms, copies and handover. So a masked file
   keeps its owner and stays warm.
3. **A reader that forgets masks fails.** It would open the mask as Parquet, and the checksum refuses that. It cannot bring a
   deleted row back.
4. **A commit removes the entry that it saw,** so it conflicts if the mask has changed since. Compaction too.
5. **`row_count` counts live rows. Statistics are the data file's,** so bounds enclose the live values, and only a count of
   NULLs that is none or all of the *stored* rows proves anything.
6. **Positions and `_loaded_version` are the data file's.**
7. **An entry refers to both objects.** Collection, clones, restores and backups count both.
8. **The scanner applies the mask before any expression sees a row,** so a deleted value raises no error.

## The options

| Option | Why not |
|---|---|
| The entry keeps its ID, and gets a `mask` field | Every key, diff, conflict check and restore must learn of the field. One that is forgotten answers wrongly, in silence |
| Delete files beside the table, as in Iceberg 2 | Each scan joins positions, and planning must match delete files to data files |
| A chain of masks, each with one change's positions | Smaller writes, but a cold read for each link. A whole mask of 1% of 8 million rows is about 160 KB |
| Rewriting only the changed row groups, as today | Stays for large changes, chosen by cost. It still writes the whole file |

The choice is by reasoning; none of the others was built.

## What follows

- `table_changes` between two entries of one data file reads only the positions in which their masks differ.
- Compaction folds a mask in once the dead rows cost more to skip than the file costs to write.
- Two statements that change other rows of one file conflict, as today. Catching up costs one more mask, not a rewrite.

## What building it showed

- **The coordinator writes the masks.** All positions pass through it anyway, and it can have 64 PUTs under way where the workers
  take a few rewrites at a time. A file's owner only gives the updated rows, which then share one file. Otherwise 100 scattered
  updates would leave 60 files of a row or two.
- **A commit carries no statistics for a mask.** The catalog copies those of the entry that the same operation removes. That also
  keeps the file's birth, and its knowledge of which columns it has.
- **Invariant 5 missed `SET NOT NULL`,** which the commit judges by statistics. Deleting the NULLs would not have allowed it. The
  statement now rewrites the masked files that may have one.
- **Invariant 8 missed dictionaries.** A filter was tried on each entry, so a deleted `'none'` still failed a cast. After an error
  the scanner now tests rows instead.
- **Reordered forms have no positions.** A row group's order is computed again from its keys, and the dead rows' places are kept by
  the hash of their positions. So a new mask costs only the row groups that it changes.
- **Uncommitted files are rewritten,** since they have no birth to keep.
- **A mask is cached under its own ID,** so a handover does not bring it to the data file's new owner. That costs one GET.

## The choice by cost

In bytes, a rewrite costs its file. A mask costs 256 KB, for another object and a small file to merge, and eight times the bytes of
the dead rows, since compaction folds it in at a sixteenth. A table under 16 MB is always rewritten: it is probably joined whole, and
an updated row that moves to the end spoils a key that counts up. These three numbers are by reasoning, and were not tuned.

## Figures

`pipelines.py`'s sales at half size: 30 million rows in 61 files of 458 MB. Three workers shared four cores of a busy machine, and
the store had 27 ms and 0.5% errors. One build ran with `masks` at `auto` and `never`, mostly in turns, and the tables agreed with DuckDB's.

| Statement, warm | Masks, s | MB written | Rewrites, s | MB written |
|---|---|--:|---|--:|
| `MERGE` 10,000, 100 of them old | 1.46, 0.58, 0.72 | 1 | 17.8, 15.3, 13.7 | 455 |
| `DELETE` 1,000 customers | 0.92, 0.74, 0.75 | under 1 | 12.7, 11.8, 10.8 | 459 |
| `UPDATE` 100 scattered rows | 1.01, 0.61, 0.54 | under 1 | 5.3, 5.0, 5.4 | 459 |
| Its `table_changes` | 0.03, 0.03, 0.02 | | 2.4, 2.4, 2.4 | |

The script amends the same old rows each time. After one masked run they lie in a small file, and a rewrite seemed as quick as a mask.
The runs above each take other rows.

The retail correction, of about 450 rows among 10 million, takes 17 to 25 ms of the coordinator's CPU and 10 to 23 of the worker's in
`sys.queries`. By the processes' own clocks it is 0.04 to 0.10 s in all, against 3.4 to 6.4 s with rewrites.

**Scans miss their target of 1.1 times.** With 1% of the rows masked in every file, the workers' CPU rose by these factors. Each is of
medians over 15 alternating runs, and the rounds differ by as much as the effect, since the cache was still reordering.

| Query | At first | With the kernels' gather for close rows, two rounds |
|---|--:|---|
| One sum | 2.30 | 1.69, 1.29 |
| A sum by day | 1.83 | 1.36, 1.09 |
| Sums by store and channel | 1.34 | 1.11, 1.54 |
| A sum under two filters | 1.08 | 1.62, 1.28 |
| One store's sum | 1.22 | 1.37, 1.44 |
| Hashes of two columns | 1.11 | 1.02, 1.02 |

Making the bitmap is 2 to 4% of such a scan. Most of the rest is that a batch's rows are no longer consecutive, so they are listed and
gathered. Not tried: aggregating all rows and then taking the dead ones back, which suits only sums and counts.

## Checks

A build whose queries ignored masks failed the random tests of writes, the past and reuse, the comparison with DuckDB, and both fault
harnesses.
