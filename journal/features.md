# Timing everything besides dashboards

## Problem

Only dashboards and bulk loads had been timed beside a peer. `python -m bench.features` times the rest on 11 million sales
in three files, without `cluster_by` or reuse, and checks each write's count and the table's sums against DuckDB.

Varve has four workers, and a store with 27 ms of latency and 0.5% errors. DuckDB 1.5.1 changes a local database file in
place, and exports to a local CSV file, so it is a floor and not a rival. Each has 12 pinned cores of a shared AMD EPYC
host, with folders in memory. Medians of 3 to 15; the load, `table_changes`, the whole-table `UPDATE` and each start and
stop are single runs. These figures include the two changes below.

| What | Rows | Varve, ms | DuckDB, ms |
|---|--:|--:|--:|
| `varve load` of Parquet files | 10,958,905 | 2,089 | 1,017 |
| Connect with psycopg |  | 11 |  |
| `psql -c 'SELECT 1'` |  | 26 |  |
| `varve sql -c 'SELECT 1'` |  | 62 |  |
| `varve status` |  | 65 |  |
| `SELECT 1` |  | 0.8 |  |
| `sys.tables` |  | 1.3 |  |
| `sys.files` |  | 1.8 |  |
| `sys.history` |  | 2.0 |  |
| `sys.workers` |  | 2.8 |  |
| `information_schema.columns` |  | 10 |  |
| `varve load` of a small file | 2,000 | 241 | 8.4 |
| `INSERT ... VALUES` | 1 | 191 | 4.0 |
| `UPDATE` in a small table | 1 | 239 | 3.4 |
| `CREATE TABLE` |  | 82 |  |
| `CREATE TABLE AS`, a copy | 10,958,905 | 1,661 | 965 |
| `CREATE TABLE AS`, a summary | 40,000 | 248 | 45 |
| `CREATE TABLE AS`, by customer | 5,437,507 | 959 | 842 |
| `SELECT *` of one row by its ID | 1 | 10 | 3.7 |
| `SELECT * LIMIT 100` | 100 | 5.1 | 6.6 |
| The newest 100 rows | 100 | 43 | 8.8 |
| `COPY TO STDOUT`, CSV | 4,699,459 | 3,515 | 658 |
| `COPY TO STDOUT`, binary | 4,699,459 | 2,421 | 658 |
| `SELECT *`, text | 4,699,459 | 2,766 | 658 |
| `SELECT *`, binary | 4,699,459 | 3,702 | 658 |
| `COPY TO STDOUT`, CSV, sorted | 4,699,459 | 4,357 | 1,014 |
| `UPDATE` of one row | 1 | 825 | 3.5 |
| `table_changes` of that | 2 | 849 |  |
| `DELETE` of one row | 1 | 791 | 3.4 |
| `UPDATE` of a day | 547,946 | 704 | 28 |
| `table_changes` of that | 1,095,892 | 196 |  |
| `DELETE` of a store, in every file | 2,399 | 1,207 | 4.2 |
| `MERGE` of a small batch, half of it new | 117 | 595 | 11 |
| `MERGE` of a large batch, half of it new | 547,799 | 1,248 | 230 |
| `UPDATE` of every row | 11,774,798 | 2,472 | 262 |
| Sums over the table | 1 | 11 | 20 |
| The same at a past version | 1 | 26 |  |
| `varve down` |  | 738 |  |
| `varve up` again |  | 945 |  |
| `varve down` |  | 222 |  |
| `varve up` again |  | 1,076 |  |
| `varve down` |  | 227 |  |
| `varve up` again |  | 1,010 |  |
| `varve up` of a new cluster, 2 workers |  | 678 |  |
| `varve down`, 2 workers |  | 177 |  |
| `varve up` of a new cluster, 32 workers |  | 1,032 |  |
| `varve down`, 32 workers |  | 354 |  |

## The worst gap: changing one row

On overloaded cores a one-row `UPDATE` took 2.2 s, 300 times DuckDB's, since one worker decoded and encoded a whole file.

| Option | Built | Outcome |
|---|---|---|
| Share the file's rows out among workers | No | Leaves small files, and saves no CPU |
| Decode everything for the statistics, and skip only the encoding | No | Keeps the decoding, which runs on one thread |
| **Copy untouched column chunks as bytes** | Yes | Also helps when one column is set in every row |

The new file's statistics come from the copied chunks' own bounds and NULL counts, on which pruning of row groups already
relies, so a chunk without them is encoded again. Copied chunks add nothing to the distinct counts: the catalog keeps a
table's largest estimate, which already includes the old file. `_loaded_version` is encoded in the first splice of a file,
since a loaded file does not store it.

Milliseconds, one run of each build back to back on 12 cores that other work also used. The builds differ in other commits
too.

| Statement | Before (9bc1f02) | With splicing |
|---|--:|--:|
| `UPDATE` of one row | 1,592 | 1,270 |
| `DELETE` of one row | 1,610 | 941 |
| `UPDATE` of a day | 861 | 696 |
| `MERGE` of a small batch | 957 | 655 |
| `UPDATE` of every row | 2,885 | 3,541 |
| `DELETE` of a store, which touches every row group and is not spliced | 2,035 | 1,531 |

The last line shows that the noise is about 30%, as large as most of the gains. An earlier pair, on cores that were far more
overloaded, gave 2,184 against 1,133 for the `UPDATE` of one row and 2,459 against 1,355 for the `DELETE`. The guess had been
a fivefold gain. What remains was not profiled; 100 MB are still read, written and uploaded in turn, and only deletion
vectors would avoid that.

## Export

Rows are encoded on one coordinator thread. Its profile showed DuckDB's cast of decimals to text, the parsing of that text
for the binary format, and COPY's checked reads of each field. Decimals of up to 18 digits are now written from their
integers, and a line that needs no quoting is copied in one pass. The output's checksum did not change.

| The coordinator's CPU for 2.7 million rows, two runs each | Before | After |
|---|--:|--:|
| CSV | 2.78 and 2.88 s | 1.72 and 1.96 s |
| Binary | 1.96 and 2.01 s | 1.23 and 1.34 s |

It is still 4 to 6 times slower than DuckDB's twelve threads. The next step is to encode chunks in parallel.

## Left as it is

- **`table_changes` of a one-row change** groups both whole files. A spliced file could name its source and the row groups
  that differ in its catalog entry, and the scan could skip the rest. Comparing hashes of rows instead was rejected, since a
  collision would hide a change.
- **Small writes** take about 200 ms, against 82 ms for a commit without a file.
