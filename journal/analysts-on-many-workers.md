# TPC-H on eight workers, sorted keys, and exports

## The problem

At scale 10, eight workers took 32 CPU-seconds where one took 19, and were no faster than DuckDB. Exports ran at half its
speed or less. Figures are milliseconds of CPU for a query, on eight workers of two threads. The machine had a load of 30 to
120 on 32 cores, so one binary varied by 30% between runs, and elapsed times by far more. Read only large differences.

`EXPLAIN ANALYZE` of all 22 queries showed more than their profiles did: most of the excess was in plans.

## Each change

| Change | Queries | Before | After |
|---|---|--:|--:|
| A key filter is a bare bitmap; `EXISTS` is one join whichever side is larger; a shuffled row is priced at 100 ns, not 30; an `IN` list no longer stops a look-up. These four were measured together | 3, 4, 5 | 4,259 | 2,015 |
| | 16, 18, 21, 22 | 13,217 | 8,618 |
| Joins are turned, a large side is filtered late, and a far dimension waits by itself | 8, 9, 10 | 7,575 | 1,480 |
| Groups of a sorted key are finished in their row group | 18 | 4,294 | 1,132 |
| No memo of a route's hash; `LIKE` finds its plain pieces | 13, 21 | 5,249 | 3,953 |
| Results are encoded by column | Coordinator, 10 million rows of three integers | 1,432 | 787 |
| They pass no DuckDB stream | The same | 787 | 626 |
| A sort samples its tables; rows are copied without a call for each string | Workers, 10 million rows of five columns | 6,639 | 3,408 |
| A segment's memory is cleared before rows are scattered over it | Share of a join of facts | 7.3% | About 5% |

- **Key filters.** Each worker decoded the keys, encoded them as a column, built a hash index, and only then made the bits
  that the scan used. Q18's 624 keys were too sparse for bits, so 60 million rows were hashed.
- **`EXISTS`.** The rewrite had worked at scale 3. At scale 10 the optimiser swapped the sides and named the subquery's column
  for the outer one, which the rewrite did not follow.
- **Turns.** The optimiser puts the smaller input right. A look-up needs the table with the key leftmost in its side, so
  `lineitem JOIN (customer JOIN orders)` was shuffled, with 87 MB of customers' texts.
- **Late filters.** Eight workers each filtered 15 million orders to look up 400,000. Filtering the looked-up rows costs 8 ns a
  row if the key is in order. At a guess of 4 ns it was chosen for Q5 too, which went from 640 to 990.
- **Sorted keys.** The catalog's bounds give each file the keys that no other has, and its footer does the same for row groups.
  Q18 shuffles 1,185 groups instead of 15 million. Reading the neighbouring row group's first rows would have served windows
  and joins too, but that row group may be another worker's; it was not built.

## What gained nothing

Partitions of 2 to 7 MB instead of 1, to spare requests. Switching threads is a tenth of a shuffle's CPU, about seven
switches a request, but four analysts' queries took 10,211 and 9,907 as they were, 10,004 and 9,813 at 256 KB a request, and
10,400 and 10,158 at 512 KB. The cache misses cost what the requests saved.

## Rooflines

| Work | Floor | Measured | What is between |
|---|--:|--:|---|
| Shuffling and joining a row of 14 bytes: five copies at 10 GB/s, a scatter for each column, one probe of L2 | 20 ns | 85 ns | Nothing over 7%: the system 27%, the table 13%, copies 10% |
| Q18's grouping: 5 bytes a row, and an addition | 1 ns | 10 ns | Numbering the keys, and DuckDB's `HAVING` on 128 bits |
| An exported row of 100 bytes, through one socket | 40 ns | 125 ns elapsed | One thread writes the socket and wakes the encoders |

## Found on the way

- A statement canceled just as a run ended left that run's shuffled rows on the worker for good. A test saw it once; a loop of
  cancels did in 39 rounds.
- A worker of 256 MB peaked at 257 MiB, since idle buffers could fill it to its limit. It now peaks at 241.
- With one worker, 8.3 million customers were estimated at one file's 2.8 million, and so summed in parts that did not shrink:
  4,372 against 1,767 on eight workers. The estimate now grows with the files.

## Where it stood

Elapsed milliseconds on 12 cores, beside DuckDB on its own storage, at a load of 40 to 75. Each pair is one run.

| Sum of | Workers | Varve | DuckDB | Varve's CPU |
|---|--:|---|---|---|
| TPC-H at scale 10 | 8 | 1,790, 1,787, 1,745 | 4,989, 3,949, 3,985 | 9,970, 9,810, 9,360 |
| | 1 | 1,143 | 4,392 | 6,660 |
| `bench.analysts`, 100 million rows | 8 | 2,228, 2,682, 2,491 | 3,852, 4,561, 4,531 | |
| | 1 | 951 | 2,162 | |
| Its three exports | 8 | 3,026, 2,687, 4,691 | 1,983, 2,148, 5,428 | |
| | 1 | 2,169 | 1,555 | |

Of the analysts' runs on eight workers, only the last had every change. Distinct pairs and joins of facts are 1.0 to 2.0
times DuckDB. The workers of those runs had caches of 700 MB; whether that slowed them was not checked.

## Not done

- A sorted export sends nothing until its last partition is sorted, so that a lost worker cannot fail it.
- A table of few files is scanned by few workers. Q22 reads `customer` on two of the eight.
- Q21 shuffles its rows again after each `EXISTS`, only to give the next its key filter.
