# Making the catalog hold 8 million files

## The problem

[The file index](file-index.md) pruned 8 million files quickly in a microbenchmark, but had never been run in a cluster. It
took 2,085 MiB of a limit of 2 GB. Reading the code showed more:

- A checkpoint was one string, compressed into a second, so saving or loading it needed about three times the catalog.
- A clone shared its source's statistics only until the next checkpoint, which saved and loaded them twice.
- A clone took 295 ms and a large restore 1,160 ms, on every replica and coordinator at once. No query can start meanwhile,
  and moving that work to another thread would not help: a read must wait for any slot that may have been acknowledged.
- A round could repack a segment for each of its 100,000 files, and a start could have 8,192 slots to read, 32 at a time.

Figures are from `catalog_bench` and `python -m bench.scale catalog` on a shared 32-core AMD EPYC host, often at a load
average over 40. [The figures of 0.1.0](figures-of-0.1.0.md#the-catalog) have the final ones.

## Memory

| Option | Verdict |
|---|---|
| Load columns from the store on demand | Not built. Applying a commit checks conflicts against statistics, so the state machine would wait for I/O |
| Keep statistics in a mapped local file | Not built. A replica would depend on its disk again, and a full one would be a SIGBUS |
| Round bounds off within a segment | Not built. A file's bounds would depend on its neighbours, and a conflict check with them |
| **Pack everything, without loss** | 1,297 MiB |

A file's entry went from 56 bytes to about 15, its versions are stored once for each run of files, keys are no longer
padded, a segment's statistics are one string instead of 22, and history and request IDs stay serialised. Memory still
grows with the columns: about 130 of a file's 160 bytes are statistics.

The process was much larger than its catalog, and the allocator decided by how much:

| Peak of the largest process, 8 million files | MB |
|---|--:|
| All from glibc, after the load, on the replica that writes checkpoints | 2,064 |
| All from mimalloc, after a start and a checkpoint | 1,870 |
| **Blobs from glibc, the rest from mimalloc**, the same run | 1,674 |

## Checkpoints

The bulk is now *blobs*: immutable strings that are the same in memory and in the store. Saving lists them, each once
however many tables share it, and streams them out in parts of 2 MB; loading takes them in. A node that jumps ahead keeps
the blobs that it already has, so it does not hold two catalogs. The tree is saved as it is and not rebuilt, which makes
its shape the same on every node. That is what allows a bound on a collection step to count repacked segments.

Each checkpoint still writes everything: 0.9 GB in about 14 s. Reusing old parts was not built, because of deletion. A replica
that finishes checkpoint N would delete parts that another one's checkpoint N + 1 is about to name, and nothing but the
log could order the two. Without sharing, a part may go as soon as any newer manifest exists.

## Clones and restores

| At 8 million files | Clone | Restore half away | Restore it again |
|---|--:|--:|--:|
| A new entry for each file (before commit a0bfb21) | 295 ms | 1,160 ms | Not measured |
| Runs of IDs, and a new node for each segment of 128 (a0bfb21) | 108 ms | 59 ms | 123 ms |
| **A summary notes the new life of all 4,096 files under it** (e5ff262) | 27 ms | 2 ms | 3 ms |

I expected the second to take 15 ms. It was 62,500 segments at several cache misses each. In the third, `IndexNode::Child`
applies the note on the way down, so no traversal knows of it. The 27 ms were one run on a saturated host; in the cluster,
the slowest query during a clone took 7 to 10 ms.

## Commits

Through real replicas, the table first filled at 200 commits a second, of 13 files each. I had guessed that repacking the
last segment was the cost, and made appends copy a column's bytes instead (166 µs to 53 µs a commit). It was not. Over 60%
of a replica's time was `malloc` and `free`: a parsed file is about 60 allocations, and a command was copied at each hop,
on the thread that answers reads. Commands now travel as bytes, a slot is put together by concatenation, and it is parsed
only to be applied, into an arena (7d9d74e). The same fill then ran at 780 commits a second.

## Still open

- A `DELETE` of 35,000 scattered files stops queries for 100 ms ([separate-hosts.md](separate-hosts.md#deleting-a-million-files)).
- `FileFates` and clones cost little because a lease's IDs form runs. If each of millions of files came from a compaction,
  each would be a run of its own. By arithmetic that is 500 MB more, and clones would be slow again. Not measured.
