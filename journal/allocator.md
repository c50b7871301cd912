# An allocator without one lock, which still counts

## The problem

A worker took every buffer over 8 KB from one glibc arena, because [mimalloc had kept freed buffers for each
thread](shuffle-runtime.md#memory): 915 MiB on a worker of 256 MB. That held the memory, and cost the cores. One worker of
12 threads left up to 72% of them idle at the arena's lock, so a host had to run eight small workers with a cache each.
Nothing counted the bytes either: the flags bound only DuckDB's buffer manager.

## Options

Only the last was built. The others were turned down on paper or by earlier measurements.

| Option | Why not |
|---|---|
| glibc with many arenas | Measured earlier: fast, but each arena keeps its own peak, and blocks over the threshold are mapped and faulted anew each time |
| All from mimalloc | The 915 MiB above. An idle thread's pages cannot be taken from it, and purging at once is the page-fault storm again |
| A mimalloc heap for each statement | Exact attribution, but a dashboard would take fresh pages for every size class on every thread |
| A tag in each small object | Pushes 16, 32 and 64 bytes into the next class, also for the catalog's millions of objects |
| **mimalloc up to 8 KB, and a pool of pages above** | |

## The pool

Buffers are runs of pages in one reserved range, with huge pages on nodes of 2 GB and more. Freed runs are joined, and
serve any size on any thread. Up to 1 MB they first go to a shelf of the processor, not of the thread: a node has
hundreds of threads, most asleep, and another thread can empty a processor's shelf. The common lock is taken only past
the shelves, for a look-up in two trees, never while pages are touched or released.

Each second, half of what was idle for the whole of that second goes back to the system. So a steady load faults no
pages, and a peak is gone in seconds. Near the limit, taking fresh pages releases idle ones at once.

A table beside the range gives each buffer's size and statement, so whoever frees it credits the right one. Small objects
have no label and are credited to the thread that frees them. That errs by the small messages that cross threads, which
is nothing beside a runaway. A thread adds its counts to the shared ones once in 128 KB.

`malloc` is replaced too, so zstd, curl and the parser count. What no allocator sees, such as stacks and the gaps in
mimalloc's pages, is read from `/proc/self/statm` five times a second and counted as overhead.

## Measured

`bench.wide --sample 50 --runs capacity`, 60 million sales, 12 cores, loops of 6 s from cold caches, every answer checked.
The machine was two to three times overcommitted, and each figure is from one run, so only large differences mean anything.

| | One arena | The pool |
|---|--:|--:|
| One worker of 8 GB: queries/s | 7.2 | 13.5 |
| Its cores in use; peak GB of all nodes | 2.5; 4.0 | 4.2; 5.7 |
| Eight workers of 1 GB: queries/s, two loops | 9.3, 9.7 | 9.5, 9.8 |
| Their peak GB | 5.6, 5.8 | 5.2, 5.2 |

Eight small workers never queued for the lock, and gain nothing. Huge pages and shelves were not measured by themselves.

## Later

A portal's load is not steady: an analyst's query comes every few tenths of a second, and a large one every few seconds. So each peak
faulted its pages anew. A node that is taking buffers now gives back only a 64th each second.

mimalloc hands out a page's other free blocks before those just freed, and after a scan each of them misses the cache. So a thread keeps
up to 2 KB of each size up to 1 KB, newest first: about 40 KB, which count as overhead. [The figures](cost-of-a-worker.md) have both gains.
