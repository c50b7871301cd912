# Joins, windows, sorts and exports for analysts

## The problem

All figures are milliseconds of CPU for one query, on one worker of 12 threads, with 50 million sales (`bench/sales.py`)
and TPC-H at scale 3. The machine had a load of 60 to 110 on 32 cores, so the same binary varied by up to a half between
runs, and elapsed times said nothing. Read only large differences. Answers were compared with DuckDB 1.5.1's, but for
the exports'.

A partition ran in DuckDB's operators, which are built for inputs of any size: rows are copied into a layout that can
spill, cut up again by hash, and copied out. Windows took two to three times the CPU of plain DuckDB, a sorted export
five times, and one thread of the coordinator made the text of every cell.

## Flat operators

A partition is already small. So it is held as one array for each column, and results are those arrays seen through row
numbers. Spilling is not built a second time: a run that exceeds its share is repeated with DuckDB's operators, which
is possible because a partition can be read again.

- **Sort and window.** Keys shrink to the bits that their values need, and are packed with the row's number into 64 or
  128 bits for Highway's quicksort. A window leaves its rows where they are and scatters only its results. Running
  aggregates are DuckDB's own states, merged from left to right, so no arithmetic is written twice.
- **Join.** Row numbers sorted by hash, probed in rounds without branches. DuckDB tests the conditions on the pairs, so
  every type compares as before.

| Query, of about 8 million rows | DuckDB | Before | Flat, and a new allocator | And small partitions, short strings |
|---|--:|--:|--:|--:|
| Top 3 for each store | 3,606 | 6,756 | 1,013 | 1,094 |
| `rank` within each customer | 2,973 | 7,466 | 948 | 922 |
| Running sum for each customer | 5,539 | 13,711 | 3,630 | 2,283 |
| Each customer's latest sale | 4,669 | 11,741 | 2,989 | 2,510 |
| `days_between_visits` | 2,892 | 2,776 | 1,254 | 1,107 |
| `repeat_purchases` | 1,603 | 2,403 | 2,486 | 2,087 |
| Sorted export of 3 million rows, also with ranges by a function | 3,023 | 14,894 | 3,475 | |

The allocator changed at the same time. With it, and `fused_kernels = off`, `rank` took 4,748 and the running sum 14,051.

**The join alone gained nothing at first.** With three partitions a thread its tables had 140,000 rows and missed the
cache, as DuckDB's do. With partitions of 1 MB, building and probing fell from 26% of the query's profile to 9%, but
the cost of 256 runs and of their short slices took much of that back. What remains is mostly the shuffle: a copy into
the segment, a permutation, a copy into the reply, and widening. Each short string was a call of `memcpy` after a cache
miss, 12% of the profile.

**DuckDB's window was slow for a reason that we gave it.** It cuts its input by the plan's estimate, which was of all
partitions together, so each run made 128 parts and spent its time in `malloc`. It is now told a partition's size.

## Plans

- `EXISTS` joined the subquery to the outer query's distinct values and then to its rows: two more stages and a
  broadcast. It is now one semi join, unless a further comparison meets keys with many rows. With the flat join, Q21
  went from 1,719 to 1,319 and Q22 from 241 to 192; Q4 did not change.
- With one worker, a broadcast seemed free, so one thread built up to 64 MB while the others waited. It is now priced as
  on eight workers. That saves no CPU, and its gain in time was not measured by itself.

## Exports

Chunks are read up to 8 MB ahead and encoded on a pool, with `COPY`'s lines made there too. Encoding on the workers
would spare the coordinator's CPU, but text is about three times the bytes on its link and in its spool, and formats
are known only when the client fetches. It was not built. One thread still decodes batches and writes the socket.

## Our build of DuckDB

Taking turns on six cores of their own, the 22 queries took 11,989 and 10,219 with the released binary, and 9,747 and
11,979 with `-O2` and our patches. That shows no difference, so the flags were left alone.

## Where it stood

Elapsed milliseconds on six cores of their own, while the others were overloaded: each query once, after a first run.
The build also had that day's changes to the cache, the allocator and look-ups, but not those to grouping.

| Sum of | DuckDB 1.5.1, own storage | One worker | Eight workers |
|---|--:|--:|--:|
| TPC-H, scale 3 | 3,167 | 1,461 | 2,592 |
| The eight shapes of `bench.analysts` | 2,485 | 2,170 | 3,442 |
| Four windows, quantiles and `lag() OVER ()` | 2,750 | 1,290 | 1,840 |
| `COPY` of 3 million rows as CSV: to `psql`, and DuckDB's to no file | 709 | 762 | 753 |
| The same, five columns, sorted | 334 | 661 | 872 |

## Not done

- A shuffle within one worker still encodes its rows. Narrowed, they take far less of its memory.
- Quantiles run in DuckDB's states, at about its own CPU; a fifth of that is `std::nth_element`.
- No filter on a join's whole composite key, and no cut of a top-N for each group before the shuffle.
- Independent stages still run one after the other.

[What followed](analysts-on-many-workers.md).
