# Sorted copies

## The problem

A third of a retail portal's queries are for one supplier, over up to a year. The supplier is a column of `products`, so
its rows are spread over every row group. At 200 million rows such a query needs about 250,000, which should take a
worker 1 to 2 ms.

## The decision

- **A copy stores a class beside the true key.** A frozen mapping numbers the attribute's values, and the existing sorter
  sorts by that number, then by source and position. So a class keeps the table's own order, and its runs.
- **The coordinator finds the rows.** A part's facts hold *marks*: the first row of some values of the leading column,
  at most 1,024 rows apart for classes and 16,384 for a table's own column, unless one value fills the gap. A key set
  goes through the mapping and the marks, and becomes ranges. Workers and the ledger see only those row groups.
- **The filters and joins still run,** so the ranges need only enclose the rows. That is why a changed dimension is harmless.
- **A copy has the masked rows too.** It then serves older masks as well as newer ones, and no correction outdates it.
- **Source and position are two columns.** The first is a few runs, and is read when a window cuts a part. The second is
  read once for each row group and set of masks.
- **Files are swapped before the plan is split,** so the splitter sees 250,000 rows and plans no shuffle.

| Option | Why not | Built |
|---|---|---|
| Workers find the ranges, by footers and the joined table | Each of a year's 1,200 row groups is a unit, to be assigned, judged and counted | No |
| Sorting by the key itself, without a mapping | A supplier's 60 products are 60 pieces of each part, at 20 µs each | No |
| The cache's `KeyMap` as the mapping | It has 254 buckets for 833 suppliers, and its bytes are no stored format | No |
| Copying only live rows | The past, restores and rollbacks need a test that one mask contains another | No |
| One column for source and position | 4 bytes a row of memory in every part that a window cuts | No |
| A part for each file | See below | Yes |

## Measured

30 million lines, sorted by period and store; one worker of 3 threads on a busy machine; reuse off. Supplier tiles of all
shapes, one at a time; CPU in ms a query, three runs in turns.

| Suppliers' tiles | Worker | Coordinator |
|---|---|---|
| From the table, while the cache converts and reorders it | 59.7, 17.8, 6.8 | 6.1, 2.7, 2.9 |
| From the copy | 1.55, 1.57, 1.55 | 2.5, 2.8, 2.4 |

The table's runs repeated 200 queries and had not settled; the copy's repeated 600 that include those. Choosing the pieces
was 4% of the coordinator's time.

With a part for each of the table's 18 files, and five shapes:

| One supplier | Worker |
|---|---|
| A small one, two weeks | 0.98, 0.82, 0.88 |
| A small one, 69 weeks: 18 parts, 16,000 rows | 1.42, 1.24, 1.02 |
| A large one, 69 weeks: 18 parts, 205,000 rows | 2.82, 2.64, 2.36 |

So a query costs 0.9 ms, a piece at most 20 µs, and a row 7 ns, nearly all in the aggregate's kernels. A year of weekly
parts would add 1 ms, and parts of 16 million rows add 0.2. For 250,000 rows that comes to 2.9 ms, against the 1 to 2 hoped
for. Over all shapes, 18 parts were no slower than 2 (1.1 to 1.5 ms), within this machine's noise.

On 10 million lines, a worker with 512 MB of memory took 1.7, 1.5 and 1.3 ms for the suppliers' tiles, and one with 4 GB
1.4, 1.2 and 1.2. One customer's receipts took 0.6, 0.6 and 1.2 ms from a copy by customer, and 1.3, 1.4 and 1.3 from the
table, whose cache has Bloom filters. So the portal declares no such copy.

The copy of 15 of 41 columns takes 408 MB beside the table's 983. Building it took 40 to 48 s of CPU, or 1.5 µs a row.
A part is built again whole once a tenth of its sources' rows are replaced, which is the price of large parts.

At 200 million lines, each query three times in a row; the workers' time in ms, by `EXPLAIN ANALYZE`:

| A year of | From the copy | From the table |
|---|---|---|
| Supplier 700, in 12 files | 33, 4.3, 2.2 | |
| Supplier 200 | 119, 16, 3.0 | |
| Supplier 1 | 381, 61, 33 | |
| A department | 2,801, 833, 143 | 2,137, 450, 326 |
| Another | 3,165, 816, 156 | 365, 351, 352 |

What is left is the first touch, which converts whole chunks. Each supplier pays that for its own row groups, while all
share the table's. Converting a new copy in the background was not tried.

## Can the cache's reordering go?

On the sorted table with its copy it gains nothing that shows: all tiles took a worker 5.3, 4.2 and 5.3 ms with it, and
4.8, 5.3 and 4.9 without. It stays for what has no copy: keys of text, tables under 4 million rows, and whatever the budget
leaves out. It never touches a copy.

## What went wrong

- A copy as a join's side stopped the worker: the kernels took the entry's row count for exact.
- Key sets of dimensions over 262,144 rows were at first empty, since the coordinator held only a digest of such a table.
  The test of that case caught it before it was merged.
