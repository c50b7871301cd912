# The loader

## Problem

One component must load 200 million rows in bounded memory, 10,000 tiny files against a store that takes 60 ms a PUT,
and 2,000 rows every second, and must never store something other than what the file says. All figures were measured
with `exec_bench load` or a local cluster, on a machine that other work kept busy.

## Shape

DuckDB's `COPY` gives up row order as soon as it rotates files, cannot cut at an exact row count, and does not hand over
a file until the end. So DuckDB only reads, casts and sorts, and streams the rows out in order. One thread cuts them
into row groups, a pool encodes those and gathers statistics, and the first thread appends each to the current file,
which is when its real size is known. Finished files upload while the next are written. Each load may have only so many
tasks in the shared pools, and encodes its last row group itself, so a small load never queues for an encoder.

| 200 million rows, 8 threads, 4 GB | Time | CPU |
|---|--:|--:|
| 64 MB of read-ahead | 119 s | 557 s |
| DuckDB's `COPY` to sorted zstd Parquet, just after | 60 s | 422 s |
| Up to 96 MB of read-ahead a thread | 82 s | 420 s |
| DuckDB's `COPY` again, on a busier machine | 86 s | 402 s |

The first try assumed that a small buffer would do. But a merge thread produces 13 MB at a time and stalls unless it can
put that somewhere. Now the CPU time is level with DuckDB's: the cheaper codec is spent on exact statistics and distinct
counts (about 8% of a profile) and on two more copies. The spread of DuckDB's own times shows that these runs cannot rank
the two by wall time. Compressing the 14 GB spill took about a fifth of the profile; [sorting in pieces](bulk-loads.md) later
removed it for most inputs.

Small writes, with 8 threads on a fully busy machine and still with DuckDB's sort: 1 million rows into 10,000 files at
60 ms a PUT took 5.4 s, and 2,000 sorted rows 4 ms from Parquet and 12 ms from CSV. [A sort by columns](load-sort.md) has
since replaced DuckDB's.

## Concurrent loads

The guess was that DuckDB's memory manager would share memory among sorts. With six loads of 10 million rows at once and
2 GB, five failed with 53200: every sort uses every thread, and each thread pins its run. Large loads now take turns.
All six then finished, in 7 to 32 s, while 2,000-row loads beside them took a median of 0.29 s and at most 0.6 s,
against 0.24 s alone. The price is that a load just over the threshold waits for a huge one. Sorted `INSERT ... SELECT`
takes its turn only after its last row, since it would otherwise wait while holding workers' output.

## What DuckDB reads wrongly without a word

| Input | DuckDB 1.4.3 gives | Remedy |
|---|---|---|
| Half of a gzip file of 100,000 rows | 49,481 rows | zlib unpacks it first |
| `01/02/24` as a date | 24 February of the year 1 | A check on the text after each cast |
| `2024-01-01 junk` as a date | The date | The same |
| `10:00:00+02` in a `TIMESTAMP`, and in a `TIMESTAMP_NS` | 10:00, and 08:00 | The same |
| `1e999`, `1e-999`; `1.5` as an integer | Infinity, 0; rounded | The same. Casts from other types must cast back |
| A title row padded with commas | Columns `Title`, `column1`, ... | Every name must occur in line 1 |

The CSV sniffer sees only the header when it picks the delimiter, and may not skip lines or choose quotes, so a bad row
is an error with a line number rather than a reason for another dialect.

Errors are located afterwards: the parallel query only says that something failed, and a second, ordered pass over the
files finds the first bad row. The fast path carries no row numbers, and the same input always gives the same message.

About 80 respellings of one CSV file (line endings, delimiters, number and date styles, extra rows) were loaded into a
typed table and into a new one. The new table exposed the title row above. [COPY's formats](copy-formats.md) has the
second round.

Of the 47 files taken from Apache's parquet-testing collection, the 44 that DuckDB reads load and read back equal, and
the other 3 are refused.

## A slip

The encoders' `ParquetWriter` needs a file that it never uses, and got `/dev/null`. DuckDB locks the files that it
writes, so two processes on one host could not load at the same moment. It showed only when two test runs overlapped.
