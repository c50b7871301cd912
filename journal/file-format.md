# The format of table files

## Problem

Until hot data is kept decoded, every dashboard query decodes Parquet, and the cluster must beat plain DuckDB on zstd
Parquet on the same cores while also paying for planning and messages. The feasibility trial had DuckDB about four times
slower on zstd Parquet than on decoded columns, so the format was the first place to look.

## Method

15.3 million rows (28 days) of a 14-column sales table with Zipf-skewed keys, sorted by date and store, written once in
each format. `exec_bench scan --repeats 7` then runs queries through our scanner on one thread, warm, and checks each
answer against `read_parquet`. Figures are the least CPU time of the seven, in ms. The machine was fully busy with other
work and its CPUs share cores: the same format moved by up to 50% between runs, so only large gaps count.

| Query | Days | Shape |
|---|--:|---|
| hourly | 1 | Join to stores, group by hour |
| products | 7 | Join to products, top ten of a category |
| store | 28 | One store's trend |
| margin | 28 | Both joins, group by category |
| sums | 28 | Sums of four high-cardinality columns |

## Codec and encoding

"Plain" is Parquet 1: a dictionary, or else raw values. "Delta" replaces the raw values by `DELTA_BINARY_PACKED`.

| Format | Bytes a row | hourly | products | store | margin | sums |
|---|--:|--:|--:|--:|--:|--:|
| Plain, zstd (the peer's) | 23.3 | 28 | 101 | 58 | 699 | 596 |
| Plain, Snappy | 33.6 | 18 | 76 | 45 | 495 | 491 |
| Plain, LZ4 | 32.7 | 14 | 54 | 26 | 418 | 216 |
| Plain, uncompressed | 51.2 | 9 | 19 | 9 | 215 | 144 |
| Delta, zstd | 21.9 | 15 | 28 | 17 | 262 | 200 |
| **Delta, LZ4** | 23.3 | 10 | 26 | 13 | 270 | 194 |
| Delta, uncompressed | 24.4 | 10 | 42 | 9 | 191 | 141 |

The first guess was plain with LZ4 (commit "Load Parquet, CSV and query results into table files"), on the belief that
DuckDB's delta decoder is slow and that speed had to be bought with size. Wrong: amounts and keys are 8-byte or 4-byte
integers with about 18 useful bits, and bit-packing removes the zero bytes far more cheaply than any general codec.
Delta is as small as plain zstd and two to four times faster to scan.

On top of delta the codec hardly matters for this table. It matters for long text, which delta does not shrink and this
table lacks, and DuckDB's writer takes one codec for a whole file. LZ4 keeps some compression there at the lowest cost
to numeric columns. Text-heavy tables would be smaller with zstd; that was not measured.

## Row groups

| Rows, with delta and LZ4 | Bytes a row | hourly | products | store | margin | sums |
|--:|--:|--:|--:|--:|--:|--:|
| 30,720 | 23.3 | 10 | 28 | 4 | 183 | 143 |
| 61,440 | 23.1 | 7 | 48 | 7 | 187 | 129 |
| **122,880** | 23.3 | 10 | 26 | 13 | 270 | 194 |
| 245,760 | 23.6 | 9 | 29 | 24 | 191 | 154 |
| 491,520 | 24.1 | 15 | 34 | 31 | 200 | 316 |

Only the one-store query depends on it beyond the noise, and in proportion, because a chunk is a single page that must
be unpacked up to the wanted rows. That query is already among the cheapest. Halving the row group would double the
ledger's units, the cache's entries and the store's requests for every other query, none of which this test pays for.
122,880 stays; measure 61,440 on a whole cluster before changing it.

Files end at 100 MiB, the low end of the intended range, because placement is by file and a 28-day window of this table
is only three or four of them.

## Types

DuckDB's writer turns `HUGEINT` into a double, cuts intervals to milliseconds and drops a `TIMETZ`'s offset, without a
word. Refusing those types was tried first, but `sum()` of integers is a `HUGEINT`, so the commonest `CREATE TABLE AS`
failed. They are stored as text, checked by casting back when written. The writer's dictionaries also treat 0 and -0 as
one value, so a row group that has a -0 is written without them.
