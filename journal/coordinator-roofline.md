# The coordinator's roofline

## The problem

[Earlier work](cost-of-a-query.md) left the coordinator at 3.0 ms a retail query on 200 million lines under writes, against a goal of 1.5.
**The goal is still not met.** All figures here are from a virtual machine whose other cores were compiling, where the same run took 3.2 to 4.0 ms.

## Where it goes

This is one profile of 60 s in a closed loop with the set-up, beginning a minute after the start.

| Cause | Share, % |
|---|--:|
| Building and refreshing summaries: sorting and encoding parts of under 500,000 cells | 15 |
| The last step | 13 |
| Event loops: the majority read, dispatch and the ledger | 11 |
| Splitting, encoding and admission | 9 |
| Choosing and checking derived files | 7 |
| Copying and filling a kept plan | 6 |
| Keeping results | 4 |
| Listing files; key sets; new plans; freeing the statement | 3 each |
| Pinning and the context; the traffic's sampler; encoding rows | 2 each |

Loads do not void plans: those served 97.5% of the tiles in the third minute. The rest is mostly the protocol and its threads.

## The roofline

The machine has no hardware counters, so Callgrind ran 150 tiles on 30 million lines with reuse off, and simulated a core's 1 MB cache.
A tile is **2.0 million instructions,** which would take 0.2 ms at 10 a nanosecond. But it misses that cache for **10,700 lines of code
and 9,700 of data.** A kept result is 340,000 instructions and 650 misses. The kernel adds a fifth.

A pointer chase took 10 ns in a core's cache, 40 to 140 over 4 MB, 160 to 200 for lines that another core had written, and 200 to 290 in memory.
At 80 ns a miss, a tile takes the 1.8 ms that its thread is measured to take. So the cost follows the amount of code and data that a statement touches.
To halve it, a kept plan must skip key sets, the choice of files, splitting and encoding, or the code must be laid out by a profile.

## What was tried

*Paired* means further coordinators of one cluster on 30 million lines, each given every query in turn, for three stretches. Equal programs differ by about 1%.
*Switched* means one run on 200 million lines at 500 queries a second, with each change turned on or off at random every half second. Its standard error is 1.7%.

| Change | Method | The process's CPU | Kept |
|---|---|---|---|
| No result is kept at a query's first sight, while new ones flood in and hardly any hits | Switched | -3% | Yes |
| Small batches are credited at once, and only the first and last wake the reader | Switched, 1 worker | +1% | Yes |
| | Paired, 8 workers | +1, -3, -2% | |
| The same, and thieves are sought less often with many scans, and not at all without an idle worker | Paired, 16 workers | -3, -4, -4%; 15.6 sleeps a query against 17.7 | Yes |
| The nursery's free pages on a stack for each processor | Switched | +1% | No |
| Prefetching each of its pages whole | Switched | -1% | No |
| The program's text in huge pages | Paired | 0% | No |
| mimalloc's heap in huge pages | Paired | -3, -3, -1%, for 17 MB | No |

The search for thieves was not timed by itself. It was an eighth of a profile only with [85 long scans on 8 hosts](two-billion-lines.md).
In a flood, a query that does repeat now runs twice before it is kept. Each hit pays for keeping 32 new results, so that ends once 3% of the queries hit.

Keeping the coordinator to a few cores was tried in three stretches of 4 s each, in a closed loop:

| Its cores, of 12 | ms a query | Queries/s |
|---|---|---|
| All | 3.90, 3.15, 3.64 | 654, 776, 568 |
| 3, shared with the worker | 3.10, 3.06, 4.15 | 756, 731, 519 |
| 2 of its own | 2.81, 2.82, 2.96 | 688, 652, 632 |
| 1 of its own | 2.77, 2.30, 2.71 | 355, 438, 369 |

It gains only where it caps the rate, so it was not built. **The wrong guess** was that most misses are of lines which another core holds.

Asking fewer workers was not built either. A tile's files are too large for other workers to cache, and a tiny file is replaced before its copies would pay.

## The nursery silted up

Under the portal it grew by 8 MB a minute, so it would be full, and of no use, within eight minutes. Short runs never showed that. Stack traces of objects older
than 8 s put about three quarters of the held pages down to the handles of DuckDB's blocks, to which its queue for eviction keeps weak pointers. Held columns of
small tables were most of the rest. Both are now made elsewhere. On 30 million lines under writes it then held 2.2 MB after 45,000 queries. The gain
was not timed; the nursery itself [had given 10%](cost-of-a-query.md#memory).

## Two cliffs found on the way

Conditions on an expression of a column pruned files, but were then computed for each row of those. Now the scan also gets the range that pruning
inferred. And a constant in `(SELECT ...)` was a join, which pruned nothing. These are medians of 9, in CPU ms of both nodes, on 32 million rows. Compaction
left 8 files before and 5 or 20 after.

| Shape | Before | After | Its plain form, after |
|---|--:|--:|--:|
| A week of `ts::timestamptz AT TIME ZONE 'UTC'` | 26.1 | 2.2 | 0.7 |
| `(tz AT TIME ZONE 'America/New_York')::date >= ...` | 8.6 | 1.1 | 0.6 |
| `ts >= (SELECT date_trunc('day', now()) + ...)` | 31.3 | 2.6 | 0.9 |
| `extract(year FROM ts) = 2027` | 1.5 | 1.3 | 0.7 |
| Nearly all of a `TIMESTAMP` against `now()`, in New York | 79 | 64 | 13 |

Rows inside the range still compute the expression.
