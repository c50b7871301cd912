# What a query costs the coordinator

## The problem

With derived files, a retail query cost the coordinator 3 to 3.8 ms against a goal of 1.5. On a table of 4,000 files it cost 11 to 14.

Kept plans were not the cause. On 200 million lines under writes they served 98.1% of the tiles in the third minute, and kept
results 0.1%, since few texts repeat and most windows include the day that is being loaded. One store's totals took 2.2 ms on the
statement's thread, against a mean of 2.4 for all queries. So the cost is fixed, and its profile is flat:

| Step | Share of the process, % |
|---|--:|
| Event loops: the majority read and the fragment | 16 |
| Splitting and encoding | 12 |
| The last step, with its waits | 11 |
| Sampling traffic and choosing derived files, in a new process | 10 |
| Copying and filling the kept plan | 8 |
| Key sets | 5 |
| Pruning and derived files | 5 |
| Plans that were not kept | 5 |

The kernel has 22% of all that, mostly in waking threads.

## Method

The machine's load was 40 to 100 on 32 cores, and single runs differed by a third. So each variant ran as one more coordinator
of the same cluster, and every query went to all of them in turn. Their answers were compared. Figures are the mean
`coordinator_cpu_ms` of 450 to 2,400 tiles. They are single runs, and differences under 5% mean little.

## Memory

A binary search of 50,000 keys took 3 µs, and mimalloc's pop from a free list was 9% of all samples. The time goes to cache misses.

| Option | 10 million lines | 200 million, stores and suppliers |
|---|--:|--:|
| The program's text in huge pages | +3% | +1% |
| mimalloc's heap in huge pages, and never purged | | -6%, -8% |
| A stack of freed blocks for each thread and size | -3% | -5% |
| A statement's objects one after another in pages, with a count for each page | -9% | -15% |
| **The same, only from the copy of a kept plan to its last step's start** | -10% | |

Huge pages need purging off, which would break the memory bound. With all of a statement's objects in pages, survivors held 40 to 90
MB after a few thousand queries. The chosen nursery held 2 MB, since what is kept is made for nobody. It has at most a 64th of a
node's memory, and when it is full, objects go to mimalloc as before.

Keeping the coordinator to 3 of the 12 cores that it shares with a worker gave 3.27 and 2.99 ms against 3.49 and 3.68, but no more
queries a second. It was not built.

## Work that grew with the tables

Shares are from profiles before and after, on 4,000 files.

| Cause | Change | Effect |
|---|---|---|
| Each source of a copy's part was searched among all listed files | A hash table | 17% to under 1% |
| A condition was judged for each file, also below a node that proved it | Only open terms go down | 6.3% to 3.9% |
| A new supplier's key set tested all products | An index on the held column, made at first use | Not timed by itself |
| A department's 100,000 scattered keys went to each worker, where they skip nothing | Only their span is sent | Not timed by itself |
| They were also looked up in the copy's classes, to find that it cannot serve | That verdict is remembered | Not timed by itself |

With 2 million products, the first and the last three together took a tile from 13.8 to 11.2 ms. Most of the rest was the check of
summaries' parts, which was mended separately.

Keys for partial aggregates were 6% on a table of few files. A scan of a few cells now makes none, which leaves 2%.

## Figures

These are of the whole process, in ms a query, on 10 million lines without writes or ad hoc queries, at a load of about 30. Each has
three stretches of one run.

| | |
|---|---|
| Reuse off, with only the needed joins | 1.25, 1.00, 1.07 |
| The same tiles through the wide view | 1.40, 1.10, 1.15 |
| A kept result, 16 clients | 0.12, 0.11, 0.11 |

At a load of 70, reuse off took 1.8 to 1.9. A kept result had taken 0.3 at a load of 43, with a profiler and nearly the same code.

**On 200 million lines under writes, the goal is not met, and no gain was shown.** Before these changes, three stretches gave 4.59, 3.49
and 3.68. One profiled run after them gave 6.29 at 333 queries a second. It also had a new cache and new upkeep of summaries, which was 18% of the coordinator. Tiles
on kept plans took 2.30 ms on their own thread against 2.22, while their workers took 8.7 against 5.7.

## What is left

- Listing is still linear in the files of a query's window, also where derived files replace them all. The cure is to prune parts
  before files.
- A write to a large dimension has its held columns fetched and hashed again.
- A kept result still wakes the sockets' watcher, its own thread and the event loop, and asks all three replicas.
- Keeping split plans with holes for key sets would save perhaps a fifth. It was not built, since joins and stages go by the constants.

## Wrong guesses

That large merges and the upkeep made the difference between 10 and 200 million lines: queries of the whole chain are only 14% of the
statements' CPU. And that keeping results which nobody asks for again was dear: it is about 3%.
