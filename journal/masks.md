# Masks

A design, written before the code, together with [derived files](derived-files.md).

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
