# An encoder of our own for table files

## The problem

Every load, sort, copy and summary ends in Parquet. A load, which only decodes and encodes, took 2.5 to 2.8 µs for a row of 42
columns. That is 60 ns a value, where moving one takes under 1 ns. [An earlier profile](periods.md#the-cost-of-a-rewrite) had put
most of it in DuckDB's writer, and found no single hot place there.

Reading that writer shows why. It copies the rows into a collection, and passes over each column three times. It hashes each value
twice, once to fill a dictionary and once to look it up. It keeps 16 bits of level for each row, and hands each value to a stream
by itself. Varve then passed over the values again for its statistics, and read the file back for its checksums.

## Options

| Option | Verdict |
|---|---|
| Patch DuckDB's writer | The cost is its structure, so the patch would be the writer |
| Arrow's writer | Not tried. It is a large dependency, and the rows would be converted first |
| Write the cache's own form, and Parquet later | Parquet is the truth, so each commit would wait for both |
| **Encode scalar columns ourselves** | Chosen. About 600 lines, in commit baaa294b |

The layout is what it was: an optional dictionary page and one data page for each chunk, with the same encodings and `LZ4_RAW`.
DuckDB still spells the schema, and still writes nested columns and all exports. One writer now puts table files together from
chunks, so the splicer lost its own.

A chunk's values are gathered once. One pass makes both the dictionary and the codes, and the statistics come from the dictionary
if there is one. Runs of equal codes begin and end at multiples of 32, since readers unpack whole groups far faster. Floats are
compared by their bits, so a row group with a -0 no longer needs to go without dictionaries.

These files are the users' only copy of their data. So the tests read them back with DuckDB's reader, with pyarrow and with the
direct decoder of the cache, for every type and for random values. One test compares each chunk's bounds with those that DuckDB's
writer gives, since a wrong bound would skip rows without an error.

## What it gains

4.2 million lines of the retail portal, on three workers. These are single runs in CPU µs a row. The host's load was 90 to 150 on 32
cores, so all figures are high, and differences under a fifth mean little.

| | DuckDB's writer | This encoder |
|---|--:|--:|
| Load | 2.55 | 1.52 |
| Sort, which wrote most rows twice | 6.5 | 4.1 |
| Sorted copy of 15 columns | 1.65 | 1.08 |
| Bytes of a loaded row | 33.4 | 32.6 |

On 30 million lines, the coordinator's CPU for the load went from 77 to 38 s, with other changes in between. Encoding, statistics
and LZ4 are now about a quarter of a sort's 1.4 µs, or 8 ns a value.

## What failed

LZ4 is a third of that. I expected packed bits to have few repeats, and tried its acceleration of 8. It spared little, and made files
10% larger: 36.5 bytes a row against 33.0. The lines of a basket repeat their codes, and LZ4 finds those. The change was one
argument, and was not committed.
