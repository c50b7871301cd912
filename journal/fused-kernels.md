# Fused kernels

## Problem

On 200 million rows and 12 cores Varve served 67 dashboard queries a second, and DuckDB on its own storage 111. Three
times the peer leaves 36 ms of CPU a query over all processes. The feasibility trial had one hand-written loop 4 to 10
times faster than DuckDB, but the loop knew its query. The task was to keep most of that for SQL that nobody had seen.

Unless it says otherwise, a figure here is CPU time over all processes, on a machine whose other cores were overloaded.
The same build moved by 30% between runs, so only larger gaps count.

## Options

| Option | Outcome |
|---|---|
| A template for each shape | Not built: encodings times widths times keys times aggregates is too many, and the next shape is always missing |
| Generated code | Not built: a compiler in every worker, and milliseconds for each query on each of them |
| DuckDB's operators over scan-ready columns | The general path. The margin query took 215 ms there, even with a key filter on its scan, and 20 fused |
| A small interpreter whose every value is a 64-bit lane | Chosen |

Row numbers, codes, IDs, flags, decimals and the bits of doubles are all arrays of `int64_t`. That wastes lanes, and was
expected to need narrower variants later. It did not: the profile is led by the loops that first touch a column, which
work at its stored width. In return there are about twenty loops, and each new feature was a few lines over them.

Three ideas carry the generality:

- **Fill tables lazily.** Evaluating an expression for every dictionary entry raises errors for values that no selected
  row has, and is wasted when few rows are selected. A table is instead filled by its first rows, by running the same
  expression on a sub-batch. Only filters are tabulated ahead, since the mask needs that, and an error there just sends
  the filter back to its place in the plan.
- **Kernels decline.** Each batch carries bounds. A kernel that cannot prove its result fits says no, and DuckDB
  evaluates that node. No overflow message or rounding rule is written twice, and `DECIMAL(38)` products run in 64 bits.
- **A joined table is scanned like a row group.** Its filters and its own joins use the same selector, so snowflakes
  needed no code. Keys that repeat are handled by running the later steps again for each further partner.

## Steps

The dashboards in a closed loop, with reuse off:

| Build | Queries/s | Workers, ms | Coordinators, ms |
|---|--:|--:|--:|
| First version (`1badb34`) | 324, 327 | 29.8, 29.4 | 6.2, 6.5 |
| Distinct sets as lists (`77c4314`; see [partial-aggregates.md](partial-aggregates.md)), prefetched gathers | 482 | 18.9 | 5.0 |
| The first planner with shuffles | 217 | 45.1 | 5.5 |

The benchmark itself, with every answer checked (`--runs capacity alone --seconds 9 --seed 9071`, at `6404077`), gave
343, 370 and 344 queries a second against DuckDB 1.5.1's 97, 92 and 87. Alone, one store's trend was the only shape
slower than the peer, 5.8 ms against 4.4. Its profile is flat: planning, allocation and waking threads.

The planner of the last row put a key filter under two of the shapes, which the kernels then declined. Now it asks whether a side is a
look-up, and a key filter that remains runs as a semi join.

The fixed cost was expected to dominate, and a cache of plans was planned. It was not needed: a query that touches one
worker costs it 2 ms with the scan, so each query still gets a connection and deserialises its plan.

A second schema was then written to find what was slow: 24 million unsorted events with doubles, NULLs, wide IDs and
URLs, four dimensions and 32 queries. The first run was 1.5 times as fast as one thread of DuckDB 1.4.3 on its own
storage, in total CPU. In ms:

| Query | DuckDB | First | After | What changed |
|---|--:|--:|--:|---|
| `max` and `avg` of doubles | 170 | 209 | 43 | Doubles in lanes. DuckDB compares them through two calls that are not inlined |
| Sum by day | 126 | 63 | 24 | A batch whose zones lie in one day does not read its timestamps; neighbouring groups add in registers |
| `CASE` of labels over a double | 261 | 467 | 36 | Number the branch instead of hashing the label |
| Histogram of a double | 136 | 145 | 57 | Hash doubles as integers |
| `LIKE '%77%'` on URLs | 236 | 320 | 36 | One vector search through all the bytes, and dictionaries for more columns |
| Distinct 64-bit sessions | 350 | 652 | 170 | Hash sets |
| Hour and weekday of a `TIMESTAMPTZ` | 1,068 | 24 | 19 | Once for each hour, from the start |
| Top 20 of 1 million users | 127 | 433 | 335 | Little: see below |
| Top 20 of 50,000 URLs | 159 | 263 | 205 | The same |

A join whose upper steps are not fused, such as a top-N, first made the whole fragment general, although the planner had
chosen to repeat the side because it is cheap to look up. The kernels now act as the scan under those steps. A top 20
joined to a million users took 350 ms without the kernels and 49 with them.

On TPC-H at scale 1, the 22 queries took 4.8 s of CPU with the kernels and 6.1 without. Sides that are computed for one
query gain nothing, and lost until their sparse keys became a sieve too.

The trips schema, written after all that, has a string key with 150,000 values and a filter behind a left join. Two
alternating runs of each build, least CPU ms of four:

| Query | Before | After | What changed |
|---|--:|--:|---|
| Poorly rated drivers | 598, 604 | 265, 281 | A small index of the keys that pass |
| Payment mix | 276, 307 | 168, 167 | The later inner join narrows the left-joined table, which then sieves the scan |
| Top drivers, cohorts, scorecard, weekly by market | 844, 781 | 769, 746 | Prefetching a key's bytes: within the noise |

Such a key is still hashed once for each entry of each row group's dictionary, in every query.

## What stays slow

With nearly as many groups as rows, sixteen threads each hash their share, and the groups are then sent and hashed
again. That is two to three times the CPU of one DuckDB thread, though the answer comes sooner. Only a third of it is in
the kernels. Each run also starts its tables afresh, which a long scan in 25 ms slices pays for many times.

## Tried and dropped

Testing 49 million 32-bit keys against a set of 2,500, in a program of its own; median ms of 7:

| Loop | ms |
|---|--:|
| A range test, as the floor that memory sets | 12 |
| Gather from a bitmap | 22 |
| The same, prefetching a page ahead (shipped) | 20 |
| Scalar look-ups in a table of bytes, packed by vector | 50, or 29 with prefetching |
| Scalar look-ups in a table of bytes, shifted into a word | 40, or 16 with prefetching |

The last would save about 3% of the dashboards' CPU, for a second form of every key set and a range check, so it was
left. Reading the selected 3% of another column costs 11 ms, as much as reading all of it: memory is the limit.

Probing a hash table of a million keys took 17 ns a row without prefetching, 10.3 after prefetching the whole batch, 9.5
with a prefetch 32 rows ahead (shipped), and 25 in two passes without branches.

## Traps

- **A wrong answer on both paths.** The random test found `date_trunc` of a NULL counted as a value. DuckDB's statistics
  for it take "has NULL" from the part's name instead of the timestamp. It showed only because the two paths then
  grouped the garbage differently. Those statistics are now dropped.
- Copying a `ColumnDataCollection` copies no rows, so long `IN` lists matched nothing until the first test run.
- `Expression::Equals` takes -0 for 0, so expressions with a -0 are not shared.
