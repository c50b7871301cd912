# The fixed cost of a query

## The problem

A repeated query must take under 1 ms, and once kernels had cut the scanning, the coordinators took a fifth of all CPU:
6.8 ms a query. All figures are from a shared machine, with 8 workers and 2 coordinators on 12 pinned cores, the last 123
days of the 200 million sales, and one 4 s run each.

## What was tried

| | CPU for a query with reuse off, ms: coordinators, workers | A coordinator's memory, MB | Repeated query, median ms |
|---|---|--:|--:|
| Before | 7.2, 29.3 | 180 | 0.75 |
| mimalloc behind `operator new`, the warmest thread first, parsed queries kept (`9ed8d86`) | 6.6, 26.8 | 320 | 0.38 |
| The same, and DuckDB's buffers from mimalloc too | 6.1, 26.3 | 440 | 0.43 |

The three changes of the second row were measured together. The third row is within the noise of the second and takes more
memory, so it was dropped; it was six lines that set `DBConfig::allocator`.

**The allocator.** glibc's `malloc` and `free` were 8 to 12% of the coordinators' samples. An
[earlier trial](shared-builds.md) had preloaded mimalloc and seen no gain. The pinned conda-forge build exports no `malloc`,
so preloading it changes nothing. Replacing `operator new` in the program reaches DuckDB's library as well.

**Threads.** A pool woke the thread that had slept longest, so after one burst queries went round hundreds of cold
stacks and heaps. It now calls the one that worked last, which also lets the others end after 10 s.

**Plans mattered more than any of this.** One shape of the eight gathered 100,000 products and joined them on the
coordinator, by a rule from before workers kept their join sides, and another spent its time decoding sets of customers.
With those two changed the coordinators took 4.4 ms a query.

## Where the rest goes

On a table of one small file the eight shapes cost a coordinator 2.7 ms, a worker 1.5 ms and the replicas 0.2 ms. A kept
result costs 0.17 and 0.09 ms. The coordinator's profile is flat:

| Step | Share |
|---|--:|
| Running the merge, of which a quarter is clearing DuckDB's hash table | 27% |
| Binding | 15% |
| The event loops: messages to workers and replicas | 14% |
| Optimising and pruning | 13% |
| Splitting and starting | 12% |
| Parsing | 6% |

A cache of plans could save the 40% of binding, optimising and splitting. It was built [later](kept-plans.md). DuckDB's plans hold their
constants, so only exact repeats would hit, and with reuse on most of those are answered before planning. Skipping the
majority read under a lease would save the replicas' share, but would make a stale answer depend on a clock.
