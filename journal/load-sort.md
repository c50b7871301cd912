# A sort by columns for loads

## Problem

A load should be as fast as DuckDB's `COPY` to sorted Parquet, in memory that does not grow. With DuckDB's own sort inside
it could not be: it did all that `COPY` does, and also received the input, gathered statistics and uploaded. CSV had not
been measured at all. All figures are single runs of `python -m bench.loading` on 12 cores of a shared machine.

| Input | Before | DuckDB then | After | DuckDB then |
|---|--:|--:|--:|--:|
| Parquet in order, 50 million rows | 7.6 s, 2.4 GB | 10.0 s | 5.4 s, 1.5 GB | 7.5 s |
| Parquet mixed, 50 million | 12.3 s, 5.0 GB | 9.4 s | 6.3 s, 2.2 GB | 8.4 s |
| CSV in order, 27 million | 23.1 s, 1.6 GB | 5.2 s | 5.0 s, 2.2 GB | 4.5 s |

## The sort

DuckDB turns columns into rows, compresses what it spills with zstd, merges, turns rows back into columns and copies them
into a result stream. It takes all the memory that it is given.

| Option | Built | Verdict |
|---|---|---|
| Give DuckDB's sort less memory | No | Flat memory, but more of the spill that already cost the most |
| Sample the keys, and scatter rows into buckets | No | One sort of each row, but it needs the keys first, which for CSV is a second parse, and a buffer for each bucket and thread |
| **Sorted runs, then ranges of keys cut from the runs' index** | Yes | Needs nothing in advance. Each row is sorted twice, by radix on the bytes that vary |

Rows stay in columns. A run is 40 MB, and is stored in blocks of a few hundred rows, with integers cut to the bytes that
they need. Ranges are cut at blocks' last keys, with the run and block as tie-breakers, so one key that has most of the rows
still makes even ranges. A range reads one block too many from each run, so past 1,024 runs some are merged first.

## What else the profiles showed

| Cost | Remedy |
|---|---|
| 13% in dictionaries for integers, of up to 24,576 entries | 4,096 entries, unless a column of another type needs more. The files of 22 million rows went from 531 to 522 MB |
| 12% in statistics | Short strings that were just seen are skipped, and the distinct count stores only what raises it. Calling DuckDB's `InsertElement` for each value, the first try, was slower than the old code |
| CSV was parsed once for its keys and again for its rows | It is always sorted. That spills less than half the CSV's size |
| One thread looked through every CSV record for things to tidy | A look at each line's first byte passes most files, and files are opened in parallel |
| Each text was cast and then judged for loss | Plain numbers, dates and timestamps are parsed once, by a parser that declines anything else |
| CSV arrives at under 1 GB a second, with 11 cores idle | Whole files are parsed and sorted while the next arrive: with other changes, 4.7 s became 2.4 s for 11 million rows, as DuckDB went from 2.3 to 1.7 s |

That head start works on a guess at the table, before the statement has a snapshot. It reports nothing: on any error, or if
the table differs, the load starts over in the ordinary way, so messages and retries have one path.

## Left

Loads that DuckDB sorts in memory are still 0.4 to 1 s slower than it: starting an upload, its parts, completing it and
the commit are round trips that a local file does not have. One huge CSV file, `COPY`, and tables without `cluster_by` get
no head start. About a quarter of the CPU time is the kernel's, mostly for fresh pages.

## Spellings

74 respellings of one CSV file went into a typed table and into a new one. None was misread. A delimiter at the end of every
line was refused, and is now accepted. In a new table, amounts such as `1,234.50` make a `VARCHAR` column, with their text kept.
