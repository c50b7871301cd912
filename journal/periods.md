# The table's own order

## The problem

Half of the retail portal's queries are for one store over many weeks, and read every row of those weeks. `cluster_by = 'store_id'`
would lose pruning by date, and each new day would overlap the whole table. So compaction sorts each period by the key.

All figures are from four cores of a host whose load was about 50 on 32 cores. Times drift by a third or more.

## The design

- **Loads do not sort.** Their path is that of a table without an order. Each row is written at least twice.
- **A file's statistics say how it is sorted:** a hidden column's bounds hold a hash of the order, and its periods. So the index's
  format is unchanged, masks, clones and restores carry it, and a new order makes every file unsorted.
- **A file holds one period, or is shared by periods that have few rows in it.** A file for each period of each load would give
  five files a second. Late rows left in today's file would widen it for good.
- **The first sort goes back in time,** six files at once, and hands its left-over late rows to the next six. In a model of 80 files
  that writes each row under 1.4 times. Independent groups would have most periods rewritten for their late rows.
- **The sort of an open period is tiered.** In a model with 5,000 rows a load, a query of today reads at most 16 files, and one of
  an old week 1 or 2. A row is rewritten 4.9 times with no late rows, 5.9 with 1% and 8.7 with 10%.

## Sizes

69 million rows, 120 outlets, 24 weeks. CPU milliseconds of a warm query: the lowest and highest of three medians.

| Days, rows a file | One outlet | Ten | Seven days | One receipt | Cold MB: outlet | receipt |
|---|--:|--:|--:|--:|--:|--:|
| Order of arrival | 8.9-11.3 | 36-38 | 15-16 | 1.6-2.0 | 93 | under 0.1 |
| 7, 0.5 million | 2.2-3.0 | 15-22 | 3.4-5.7 | 5.2-6.3 | 2.7 | 21 |
| 7, 1.5 million | 1.5-3.2 | 13-18 | 4.5-5.7 | 3.1-6.5 | 3.1 | 21 |
| 7, 4 million | 2.2-3.2 | 13-17 | 4.2-4.7 | 4.0-6.5 | 5.9 | 20 |
| 14, 1.5 million | 1.3-2.2 | 9-13 | 3.8-4.8 | 2.6-7.2 | 3.1 | 21 |
| 28, 1.5 million | 2.0-2.1 | 9-11 | 4.9-5.1 | 3.2-4.0 | 1.8 | 31 |
| A calmer run: 7, 1.5 million | 1.5-1.9 | 10-11 | 3.1-3.8 | 1.7-2.2 | 3.1 | 21 |
| The same, in row groups of 30,720 | 2.1-2.6 | 13-15 | 4.9-5.2 | 4.5-6.1 | 2.1 | 21 |

Files have at most 2 million rows. I had expected smaller row groups to win, since an outlet's week is a fifth of one. They lose:
zones already skip within a row group, and each further one has a fixed cost. Longer periods gain little, so a week stays.

With 1,200 outlets and three weeks, one outlet costs 0.7 ms and 0.4 MB by weeks, 0.9 ms and 2.7 MB by days, and 10 ms and 137 MB
unsorted. An outlet's week is one range at any size. 12,000 outlets were not run.

**The receipt loses.** At that size it costs 13 ms and 171 MB, against 1.4 ms. It is sought in every row group of its period, and of
those to which late rows of its time went. Days do not help, for the same reason. That needs a copy by the key, or stored filters.

## The cost of a rewrite

Sorting 16.4 million rows of 42 columns took 56 and 67 CPU seconds in two runs: 3.4 to 4.1 µs a row. Loading them unsorted, which only
decodes and encodes, took 2.8 µs. So 200 million rows, written 1.3 times, would take 75 to 90 s of 12 cores. Only the whole set-up was timed at that size:
5.5 minutes on 24 busy cores, with copies and summaries. The background then repeated `OPTIMIZE`'s sorts, and derived files from their
inputs. Now it leaves large files to an `OPTIMIZE` on its own coordinator, and derives nothing from files that await their sort.

The hardware's limit is far lower. A decoded row has about 350 bytes and is copied about eight times, which is 0.3 µs at 10 GB/s. The
gap is DuckDB's Parquet writer above all, and its profile is flat: the largest entry, hashing text for dictionaries, has 7%. Closing
it takes a writer that keeps dictionary codes through the sort. That was not tried.

## Catching up

Sorting six files takes over 10 s, and a portal's recent weeks are corrected more often than that. A sort that starts again after
each conflict would never end there.

| Option | Verdict |
|---|---|
| Make changes wait | A user's write must win |
| Find the deleted rows in the outputs by their values | Reads both again, and needs an equality that tells 0 from -0 |
| The worker reports where each row went | Chosen. The coordinator masks those rows in the outputs |

An input that was rewritten, restored or dropped meanwhile counts as deleted whole, and its successor stays. Past a 16th of the rows,
the sort gives up. Tables without a period still start again, and so does a sort whose record outgrows a twentieth of its worker's
memory for writes. A planted fault, which ignored earlier masks, failed all three tests of this.

## Choosing it

A key saves the rows that its filters reject, less 16,000 for each range. That figure is a guess: it lets outlets win over products,
whose ranges have 60 rows. On the portal with 10 million lines, a correction every 3 s and no set-up, `store_id` was chosen after 15 s.
The sort caught up once, and 60 checked answers agreed.

## Large inserts

A range of a clustered `INSERT ... SELECT` was held whole in memory, so it had at most 32 MB, and became a file of 6 MB. Now it streams
into the sort, and has up to 2 GB. The first try ran out of memory on workers of 256 MB, and fell back to 48 files: two sorts ran where
one fits. With a turn for each thread of the loader it wrote 6, in 8.8 s instead of 13.1.

## Beside the order of arrival

CPU milliseconds of a warm query on 69 million rows of 120 stores and 24 weeks, without derived files or reuse, on four
busy cores of a shared x86-64 host. `python -m bench.unclustered.periods` repeats it.

| Order | One store | Ten stores | Seven days | One receipt | One store, cold |
|---|--:|--:|--:|--:|--:|
| Of arrival | 10.0 | 30 | 13.5 | 1.7 | 93 MB |
| `period(day, 7), outlet, day` | 1.8 | 10 | 3.3 | 2.0 | 3.1 MB |
