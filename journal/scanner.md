# Reading table files

## Problem

A unit of work is one row group, and a table may be 10,000 files of 100 rows, so the fixed cost of opening a unit
matters as much as decoding. The feasibility trial built a `ParquetReader` for each file over a custom file system and
matched `read_parquet`. Reading DuckDB's source showed what that would cost us:

- Each reader interprets the schema again and builds a decoder for every column, wanted or not.
- It merges nearby ranges into one read, so the ranges, which are the cache's keys, would depend on the query.
- It copies each chunk into its own buffer, and leaves an entry for each path in a map that never shrinks.
- It evaluates a filter on every row even when statistics prove it, and reads a column that is constant.

## What was built

We parse the footer ourselves into about 100 bytes a chunk, interpret each distinct schema once, and use only DuckDB's
column decoders, pointed at the cache's memory. Before any chunk is read, statistics decide for each column whether its
filter excludes the row group, is always true, or is left; and whether the column is constant. In a table clustered by
date, the date column is usually never read.

The check against statistics is our own. DuckDB's keeps 8 bytes of a string, and calls an `IN` list always true without
looking at NULLs, which is harmless only as long as nobody drops such a filter. Floats are safe because our writer gives
no bounds for a chunk that has a NaN.

A file of up to 128 KiB is one cache entry. By column it would cost two round trips to the store and a request for each
column, for a few hundred bytes apiece. The threshold is reasoned, not measured.

## Measured

`exec_bench scan`: one thread, warm, the same files for both, `parquet_metadata_cache` on, least CPU time of several runs
in ms, on a busy machine. The first five queries are those of [file-format.md](file-format.md).

| Query | Scanner | `read_parquet` |
|---|--:|--:|
| hourly | 10 | 15 |
| products | 26 | 39 |
| store | 13 | 19 |
| margin | 270 | 363 |
| sums, no filter | 194 | 198 |
| Sums over 20 million rows with `store_id % 10 = 3` | 365 | 303 |
| One sum over 10,000 files of 100 rows | 97 | 862 |
| Filter and group over the same | 293 | 1,721 |

A small unit costs 10 to 30 µs. With nothing to drop, the scanner is no faster than DuckDB, as the decoders are the same.
The one loss was a single run and was not explained. In a profile of it, delta decoding led, at 15%, followed by the
kernel clearing fresh pages, at 10%. Hot columns now take the path in [scan-ready-columns.md](scan-ready-columns.md).

## Traps

- Operators reuse work across dictionary vectors with equal IDs, which DuckDB makes from the file's path. All our
  decoders share one path, so the file's ID goes into the column's name instead.
- **A wrong answer that reached the main branch.** To spare slicing a column that only a filter needs, it was set to a
  constant NULL with `Vector::Reference(Value)`. That writes into the vector's existing validity mask, which was the
  dictionary's, so from the second vector on, rows with the first dictionary entry vanished. The randomised filter test
  never marked a column as filter-only; TPC-H's query 6 found it. The test now does, and fails on the old code.
- **A second one.** A row group of only NULLs was skipped for every comparison with a constant. But the optimiser also
  pushes `IS DISTINCT FROM` down as one, inside an `OR`, and NULL passes it. Comparing whole queries with plain DuckDB
  found it; filters built by hand had only the kinds that we expected.
