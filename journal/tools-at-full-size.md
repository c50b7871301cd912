# The `tools` portal at full size

## The problem

At 200 million lines, `tools` gave about 250 answers a second on 12 cores, where the goal is 1,000. Most shapes had a median of 1 to
3 ms. The means came from a few queries in a hundred that took seconds, and each of those had lost a fast path that it had at smaller sizes.

| Shape | With the fast path | Without, ms of CPU | Why it was lost |
|---|--:|--:|---|
| Cube's multiplied measures | 2 to 5 | 3,200 | No [agreement](agreements.md) yet, and then a kept plan that shuffled all 50 million orders first |
| One order | 3 to 5 | 1,300 | Its Bloom filters had left the memory |
| A country's distinct customers | About 10 | 60 | No partners were kept for pieces of a sorted copy. Hashing and comparing UUIDs were 51% of the profile |

**The roofline.** If each query read only the rows that it selects, it would take [0.4 ms](benchmark-of-record.md). A query's fixed cost is
far above that: at 10 million lines, where rows hardly count, it took 5.8 ms in all roles on a crowded machine.

## What was changed

- **Kept plans had two wrong estimates.** A `DISTINCT` kept the estimate that it had without constants, and a table that had grown since
  seemed to be filtered. Together they made the placer run the whole table before the few hundred keys. `EXPLAIN` did not show it.
- **Bloom filters go to the disk too,** are made at the first search that has to read the column, and count neighbouring equal keys once.
- **Partners are kept by zone,** and named by the data file. They were named by its mask, so each correction lost them.
- **Large files are proved by an errand in the background.** A query used to prove up to a million rows itself, and each such probe read all
  of the other table. An errand takes an eighth of a table.
- **A proof is bought at 12 sieved rows for each proved one, and no longer at 120.** A key column of that size comes from the disk.
- **A few rows that disagree cost only the queries of their values.** The portal has no such rows, so this has a test and no figure.

## What it gained

Both programs ran once, one after the other, from the same settled database with empty caches. Each had eight workers on six cores of a
crowded machine, 10 GB of memory, 8 GB of cache, and writes at 0.42 of their pace. The later program also has other changes, among them huge
pages, and **the machine was busier for the earlier one:** its coordinator, which hardly changed, took up to 1.7 times as long. So only the rows
that differ by more than that show a gain, and the changes were not timed one by one.

| Answers a second, in each half minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 47 | 126 | 209 | 202 | 186 | 245 | 197 | 154 | 166 |
| After | 36 | 87 | 175 | 250 | 269 | 366 | 350 | 239 | 377 |

| Workers' ms from the fifth on | Mean before | Mean after | Median before | Median after |
|---|--:|--:|--:|--:|
| One order | 204 | 4 | 54 | 3 |
| Cube's multiplied measures | 200 | 27 | 7 | 4 |
| Ratings by lateness | 298 | 105 | 26 | 13 |
| A country's cards | 73 | 30 | 25 | 9 |

**The first 90 s became slower,** since proofs now come sooner. All proofs of the portal take an estimated 130 core-seconds after each start
of a coordinator. The dip to 239 is one symmetric sum of the whole firm's year, which took 47 s of CPU.

A third run, on a busier machine still, gave only 145 to 283 a second in its fifth to seventh half minute, and a later run of the benchmark
gave 173 after a warm-up of 150 s. That one met its time limit before its answers were checked. So the portal's gain as a whole is not settled.

## Two later changes

Both were in that third run, in which unchanged shapes took about 1.5 times as long as in the second. The figures are medians.

| Change | Shape | Second run, ms | Third run, ms | Verdict |
|---|---|--:|--:|---|
| An inner join of just two large tables keeps its plan | Ratings by lateness, on the coordinator | 3.2 | 2.2 | Kept |
| Groups go by a UUID's position in its dimension (2877c054) | Ad hoc spans of customers, on the workers | 201 | 559 | Removed. It was not profiled |

## Wrong guesses

- The first guess was that the proofs' slow pace caused the 3.2 s of Cube's shape. With errands and the lower price it was still 3.2 s
  wherever a proof lacked. Only `shuffled_bytes`, which was 947 MB for any window, showed the plan.
- A join of co-located row groups seemed to be the cure for wide joins of two facts. But scanning and shuffling are only about a third of their
  time. The rest is the join and three `DISTINCT` calls, which would stay. It was not built.

## What is left

- Joins of two facts for a country or the firm take 400 to 650 ns a row, and are about half of the CPU that is charged to queries.
- Proofs are still kept in memory only. Storing them would spare the 130 core-seconds, but a stored object would then decide answers.
- A table of facts that is looked up in place, such as `refunds`, is indexed anew by every worker after each load.
- A city's or a brand's rows lie in short runs, but their columns are read whole from the disk.
- `now()` among a query's results still keeps no plan, and no sorted copy is ordered by what a UUID or text looks up.
