# One routine warms a worker

## The problem

From empty caches, nearly all tiles were late for 30 s at 200 million lines, and a growth took ten times what its bytes need on a link.
A profile of such events found these causes:

- Warming from Parquet cost 15.6 core-seconds a GB.
- A handover unpacked, packed, wrote and read back every byte.
- Five movers each knew a part of the job: a newcomer's pull, its fetch from the store, a leaver's push, standbys, and the notes.
- [Placement groups](placement-groups.md) had come later than the notes. A cold start warmed the files' owners, and each group's worker
  then asked them chunk by chunk. An owner fetched and kept what it lacked, though it might never scan it.
- Workers on one host made no standbys, so no local run had ever tested them.

[The manual](../docs/inside/warming.md) has the design. All figures below come from three or four cores of a virtual machine whose load
average was 40 to 140. CPU times there vary by a third, and wall times by more.

## Cheaper conversion, or blocks in the store

One idle worker warmed 17 columns of 11 million sorted `retail` lines, which took 165 MB from the store. Old and new ran in turns.

| Core-seconds for each GB from the store | User | System | In all |
|---|---|---|---|
| Through DuckDB's reader, five runs | 7.9 to 8.8 | 3.7 to 7.2 | 12.0 to 16.1 |
| Straight from the pages, five runs | 5.2 to 6.7 | 3.4 to 6.8 | 9.1 to 13.1 |

Two further runs of the new code under a profiler took 14.2 and 17.7. The user's part includes the process's start, HTTP and packing.
**So the aim of "several times cheaper" was missed: the gain is about a fifth.** I had taken decoding for two thirds of the cost, as
the earlier profile said. In mine, 35 to 40% was the kernel clearing fresh pages for the memory tier, which here costs up to 2 s a GB. Forms
take twice their Parquet, and any design pays for that.

What is left of decoding, encoding and packing is about a third of the whole. That is all that stored blocks could save, beside a quarter of
the bytes on the link. They would cost a write to the store for every new hot file, as much room as the caches, and a second kind of object
that erasing and collection must know. **They were not built.** They may pay where memory is quick to get and a cold start is bound by cores.

The roofline is about 1 ns a value for decoding and 1 for the rest. The pages' decoder and the encoder took 3.7 ns on shared cores. Floats,
UUIDs and text without a dictionary still go through DuckDB.

## Blocks as they are

Checksums already held on every worker of a database. So a holder now reads and checks an entry's stored bytes, and the receiver checks and
writes them. It unpacks only what goes into memory. That worker's cache grew from one worker to three, with 51 MB moved, three times in turns:

| | Before | After |
|---|---|---|
| The larger newcomer was warm after, ms | 771, 739, 631 | 370, 508, 336 |
| The source's CPU, s | 0.18, 0.16, 0.15 | 0.10, 0.14, 0.07 |
| All CPU with two processes' starts, s | 0.96, 0.83, 0.54 | 0.76, 0.76, 0.46 |

The rate limit and the wait for lulls went at the same time, and were not measured apart.

## The routine

| Question | Choice | Why |
|---|---|---|
| Who moves the bytes | The receiver always pulls. A leaver or an owner only offers names | One path, and the receiver knows its room |
| When a newcomer is ready | Once it is as warm as its peers | If it also waited for the store, then in a cold start the first ready worker would serve everything. With standbys, peers have what matters |
| The store beside busy peers | Removed | It had never shown a gain |
| Where an entry's key survives a restart | In the notes, which name each key's row groups | The disk's format stays, and a lost disk is covered too |
| A standby's heat | None. Its owner's uses are kept beside the cache | As a hot entry, its eviction made the disk seem too small, and a replacement was not told of it |
| How long a queue is excused | While a worker says that it fills its cache, for at most a minute | Conversion and reading a disk are work, not waits, so scans did not count as cold |

**Replaced files** were not in the plan. Uses halve every 10 or 30 minutes, while compaction and summaries replace hot files every few
seconds. In 90 s of `marketplace`, a worker let a retired file go 271 times. Guessing from the pause since a file's last read would have
mistaken a store's rare tile for a dead file, so workers ask a coordinator. The gain was not measured, since it grows with hours of running.

**Footers** had a fixed 96 MB, which is about 11,000 row groups of 40 columns. A group's worker reads a little of nearly every file, so by
that count they would have thrashed from a billion or two rows on. This was reasoned, not measured.

## Events

`python -m bench record --size dev --rate 60 --hold 100 --events ...` ran `retail` at 30 million lines beside writes, on eight workers and three
cores. These are single runs with one seed. The later program has other changes of the same day too: its closed loop gave 160 a second, against 118.
Nothing was refused in either, and the checked answers were right.

| Event | Took before, s | After | Tiles' worst p99 in 10 s before, s | After |
|---|--:|--:|--:|--:|
| Growth to 12, with 1.06 GB of blocks | 8.8 | 4.3 | 0.59 | 0.41 |
| Back to 8 | 2.8 | 1.9 | 0.25 | 0.09 |
| A worker is killed and loses its disk | 2.9 | 1.4 | 0.11 | 0.11 |
| A worker is paused for 10 s | | | 0.35 | 0.51 |
| All are killed and lose their disks: seconds until p99 stays under 1 s | 11 | 7 | 10.1 | 5.3 |

**A growth still hurts a host that has no spare core.** At 100 a second, where the closed loop gave 86, it took 9.5 s and p99 reached 4.2 s.
Over links of 300 Mbit/s, six workers shrank to four and grew again in 4 s each, with a p99 of at most 0.1 s. The thirty minutes at 200
million lines were not run.

## What the caches cost a steady load

These are shares of all of Varve's CPU, in one profile of 20 s each, at 100 million lines with 6 GB of memory. Upkeep was still building.

| | `marketplace` | `tools` |
|---|--:|--:|
| The cache's code, of which unpacking | 5.4%, 2.9% | 1.4%, 0.6% |
| Copying from the page cache, and checksums | 2.0% | 1.9% |
| Decoding and converting Parquet | 2.5% | 1.6% |
| Sorting forms | 0 | 0 |
| Listing and moving entries | 0.7% | 0.5% |
| Forms on disk, GB: distinct, all, and of those standbys | 2.5, 5.6, 1.5 | 2.3, 4.9, 1.0 |

`tools` also spent 5.9% in zstd, presumably on UUIDs, which have had dictionaries since. So the tiers cost about a tenth at most, and the
second copy of a column mostly takes disk. Keeping extents open between reads might save 1 to 2%, and was not built.

## The first seconds of a surge

Serving fresh queries before those that are late already would keep a surge's first 3 s timely. But it would turn a hiccup of 0.8 s into
waits of several seconds for those that it passes, and so fail rates that now hold. It was not built.
