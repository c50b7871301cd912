# Running fragments, and sharing join tables

## Problem

A worker runs a fragment many times, on several threads, each time over a few row groups. The feasibility trial before
the project measured 4-9 ms to rebuild a 100,000-row hash table for a run, against 0.2-0.5 ms for a run that shares it.

## Decision

Each thread has a *runner*: a connection and a physical plan, kept for the next run. The first runner executes only the
build sides. In every runner, each join above the driving scan is replaced by an operator that probes that first
runner's table. DuckDB's own threads share a table in the same way.

The alternative was one plan, with our own loop and our own partial aggregate, top-N and `DISTINCT`. It would make a run
cheaper, but it would write those operators a second time. It was not built, and belongs with fused scan kernels.

## Traps

- **A hash join that spills defers probe rows to a second pass**, which a shared table never runs: rows would vanish
  without an error. At first workers had no spill folder for that reason. Now the builder checks whether a join spilled,
  and if so each run builds its own. DuckDB shows that only in the join's progress, so a test guards it: with the check
  removed, that test gets a wrong answer.
- **IEJoin has no probing half.** Workers rule it out by a setting, and large range joins stay on the coordinator.
- **Perfect hashing needs shipped statistics.** Rerunning the join filter pass finds the keys' range at run time, but
  DuckDB then refuses a range that is completely filled, which is the usual dimension table. So the plan carries the
  statistics of join keys and groups, and the row estimates, none of which DuckDB serialises.
- **Starting a query clears an interrupt**, so the cancel callback is registered after the start.
- **An aggregate's size is unknown until its run ends.** A run is therefore limited in rows: a million at first, then by
  the bytes per row of earlier runs.

## What it costs

Measured with `exec_fragments_bench 12 90 5` (49 million rows, an overloaded host), eight dashboard shapes took 3,743 ms
of CPU in plain DuckDB, 1,461 on one worker and 2,511 on twelve. On one worker, splitting costs less than
the scanner saves: every shape took as much CPU as plain DuckDB or less.
On twelve, the sum of the eight shapes is two thirds of
DuckDB's, but only thanks to the distinct count; the other seven together take 28% more. Each further worker adds about
2 ms to a query without a large join, and 10-20 ms to one that joins 100,000 products.

A third of the workers' samples in that benchmark were in the kernel, mostly for page faults on the fresh blocks of
hash tables. The guess was glibc's allocator, but preloading mimalloc changed the sum by 3%, which is noise. The
benchmark starts new threads for each query, which may inflate this; it was not measured on a real worker. The next
steps are to keep a whole dimension's table across queries, and to use fewer workers for a small scan.
