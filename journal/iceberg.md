# Iceberg in and out, and partitioned exports

## Problem

A retailer's lake is usually Iceberg. Loads refused such a table's files, since they also hold deleted rows and old column
names, and nothing that Varve wrote could be registered in a lake's catalog.

## Avro

The plan was to use a library. The only one for C or C++ that we found on conda-forge is `avrocpp` 1.8.2, which needs Boost
1.66 and does not solve beside ours. So `load/iceberg/avro.cpp` reads and writes the container format itself, over the JSON
library, zlib, zstd and DuckDB's Snappy. The tests give it files by PyIceberg and fastavro, and have both read its own.

Wrong guess: that the JSON library is safe at any depth, because its parser does not recurse. Its ordered objects copy their
members as they grow, and a metadata file nested 300,000 deep kept a coordinator's thread busy for minutes. Text is now parsed
into plain objects, and its depth is checked first.

## Loading

The coordinator reads the metadata, and checks each path in it as it checks the statement's. The data files then take the
way of any `COPY`: below 32 MB on the coordinator, and else in shares on the workers. A share carries its own entries and the
delete files that may apply to them.

| Choice | Instead of | Why |
|---|---|---|
| All three kinds of delete become one bitmap for each file, before its scan | An anti-join in the load's query | The loader scans a file up to three times, and relies on the rows' order |
| One join for each set of key columns, with sequence numbers in its condition | A join for each data file | A streamed table has a delete file for each commit, which would be read once for each older file |
| Fields are matched by ID in SQL over the stored columns | DuckDB's `schema` option | The exact casts must know what each leaf was stored as, such as `INT96` |
| An added column is NULL, or Iceberg's initial default, in older files | Leaving it out | The target's own default would then fill it |
| One listing request for each file | Trusting the manifest | It gives the ETag, without which a file could change between two ranges |

Refused: ORC and Avro data, encryption, variant and spatial types, nested defaults, snapshots without a manifest list, data in
two buckets, and `ONLY_NEW`, `FILENAME_COLUMN` and `REJECTS_TABLE`. No catalog is asked; the user names the metadata file.

## Exporting

Each export is a new table with a random UUID and snapshot ID, so no name ever stands for two contents, even after a restore.
Pointing Iceberg at the table's own files would save the copy, but collection deletes those, and they hold masked rows.

The files have Snappy and Parquet's first encodings, because not every engine's reader has `LZ4_RAW` or delta encodings. Only
PyIceberg was run; Spark and Trino were not. Bounds come from the encoder's summaries of all row groups. They are left out for
NaN, for long texts, and for types that are stored as text, whose order differs.

`PARTITION_BY` sorts the query by its keys and writes one partition at a time. A writer for each partition would need no sort,
but a row group's memory for each. The first part of an export used to be a plain PUT, which was safe while every export had a
part of that name. Now all go in parts, which can be called back.

## Times

Seconds in three alternating runs, on three cores of a busy machine, with three workers and the stand-in store. The large table
has four columns in ten files, 152 MB. Deletes remove every tenth row.

| Statement | 1,000 rows | 10 million rows | Their CPU |
|---|--:|--:|--:|
| Load the same files as plain Parquet | 0.03 | 2.3, 1.9, 1.7 | 3.4 to 4.3 |
| Load Iceberg | 0.03 | 3.0, 1.7, 1.5 | 3.2 to 4.8 |
| with deletion vectors | 0.04 | 1.6, 1.8, 2.4 | 3.2 to 3.8 |
| with position deletes | 0.03 | 1.6, 2.3, 2.7 | 3.2 to 4.6 |
| with equality deletes | 0.03 to 0.17 | 2.9, 2.7, 3.5 | 5.1 to 5.9 |
| Export Parquet | 0.03 to 0.08 | 2.0, 2.0, 2.0 | 3.5 to 4.0 |
| Export Iceberg | 0.04 to 0.06 | 2.4, 3.1, 2.5 | 3.8 to 4.8 |
| Export Parquet in 30 partitions | 0.12 to 0.15 | 4.9, 4.3, 4.5 | 6.2 to 6.9 |
| Export CSV | 0.03 to 0.04 | 1.5, 2.6, 2.2 | 2.7 to 4.1 |
| Export CSV in 30 partitions | 0.09 to 0.12 | 4.3, 4.2, 4.7 | 6.0 to 7.0 |

## Tests

PyIceberg writes no deletes, so `tests/iceberg/handmade.py` does. PyIceberg reads its position deletes and vectors and agrees.
It reads no equality deletes, which only our own model judges. It also stores a NULL map of structs as an empty one, which
first looked like our bug.
