# Changing rows in immutable files

## Problem

`DELETE`, `UPDATE` and `MERGE` must rewrite only the files that hold affected rows, on the workers, with any subquery or
join, exactly once under stealing and failures, and without starving while a load commits every second.

## Two steps instead of one

| Option | Built | Outcome |
|---|---|---|
| One fragment that evaluates the statement and writes the result | No | Works only when the whole plan runs on workers, so subqueries on the table and most `MERGE`s would need a second mechanism. A batch is a set of row groups, so it cannot know whether its file has an affected row |
| Deletion vectors, applied by scans | No | Cheapest write, but a file would stop being its own content, which caches and partial results rely on |
| A query for (file, row, action, new values), then a rewrite of each file | Yes | One mechanism for all three statements, and `random()` is evaluated once |

The price is that every change passes through a sort on the coordinator. That sort is also what groups changes by file in
bounded memory, and what puts two changes to one row side by side, which `MERGE` must refuse.

DuckDB binds the statement itself, with two hidden columns as the row ID, and we replace its top operator by a
projection. Rewriting the syntax tree into a `SELECT` would have meant restating its rules for casts, `DEFAULT` and
`BY NAME`. The 29 statements first compared with plain DuckDB agreed in every row. One count differed: for
`UPDATE ... FROM` with repeated matches DuckDB reported 250,000 joined rows, and we report the 2,500 changed ones, as
PostgreSQL does.

A well-compressed file can hold a hundred million rows, so its changes may not fit one message. Past 32 MB the file is
rewritten in ranges of rows.

## Rewrites are scans

A rewrite is a fragment with one unit, which gives it the ledger, the detection of lost workers and hedging for free. Two
things had to change:

- **Names.** A reissued fragment has the same plan, so IDs inside the plan would let two attempts write one key. Handing
  them out with each assignment needs their number in advance, which `INSERT ... SELECT` does not know. So a worker asks
  the coordinator for each ID, at the cost of one call beside a PUT.
- **Time.** A scan repeats a unit after 400 ms, and a rewrite takes seconds, so the fragment says how long to expect. To
  keep a rewrite from holding a thread that dashboards need, we first gave each worker spare threads that a writer handed
  its place to. The lane for long scans does the same, so those were removed.

## Catching up

The catalog refuses a commit if a file that may match the statement's conditions came or went since its snapshot. Starting
over would starve any statement that takes longer than the gap between loads. When a row's fate depends on that row alone,
only the new files are examined, and each pass is shorter than the last. A `MERGE` that inserts is not like that, since a
new row can match a source row that was to be inserted, so it first asks whether the new files join the source at all.

**The trap:** the conditions come from pruning, which runs after the optimiser, and the optimiser removes what table
statistics prove false. `day = 3 OR day = 99` would be noted as `day = 3`, and a concurrent load of day 99 missed. So the
written table shows the optimiser no bounds. For a `SELECT` in a transaction that would cost read-only clients their
perfect hash joins, so it is planned a second time, and only at a commit that writes the same table.

Not solved: a statement that reads all of its own table twice and takes longer than the gap between loads gets `40001`
after 100 tries. Finishing it would mean holding the loads back.

A test replays four clients' random statements, transactions, restores and `OPTIMIZE`s in DuckDB, in the order of their
versions, while workers are killed and paused. It found nothing in 7 runs. With the `MERGE` rule above switched off, it
failed at once.

## Compaction

Merging whenever there are ten small files would rewrite a growing 50 MB file every ten loads. The first rule, tiers of a
factor of ten in rows, left 24 small files after 5,000 loads. Each costs every query a unit, so faster scans feel them more.
A model of 20,000 loads of 2,000 rows, visited every fifth load:

| Rule | Small files, mean | Most | Rewrites of a row | Of those, from files over a row group |
|---|--:|--:|--:|--:|
| Tiers of ten | 18.0 | 36 | 4.0 | 2.0 |
| Tiers of four | 8.0 | 16 | 5.0 | 2.0 |
| At ten files, merge the smallest so that each grows twofold | 7.5 | 13 | 4.6 | 2.0 |
| **The same, threefold** | 8.7 | 15 | 4.4 | 1.5 |
| The same, fivefold | 10.9 | 20 | 4.1 | 1.5 |

On a cluster the new rule left 7 small files. The median dashboard was 1.07 times slower after the loads with the old rule, and
0.98 times with the new one and faster scans; both runs were too noisy to rank the rules by latency.

Overlapping files are sorted a few at a time in the order of their ranges, which needs no shuffle and converges over
rounds: 50 wholly overlapping files are sorted within the 32 rounds that `OPTIMIZE` allows. With a tenth of the rows up to
14 days late, every full file overlaps its neighbours, and the first rule kept rewriting them. In a model at 0.5 to 10 files
a day, with rows read by a one-day query against a perfect order:

| Sort when a value is in | Rewrites of a row in a full file | Rows read |
|---|--:|--:|
| Never | 0 | 1.23 to 1.39 |
| Four files | 2.5 to 3.2 | 0.96 to 1.07 |
| **Five** | 1.7 to 2.2 | 0.97 to 1.10 |
| Six | 0.8 to 1.7 | 0.98 to 1.15 |
| Four, apart from a layer of narrow files that is left alone | 1.8 to 3.5 | 0.96 to 1.06 |

The guess was that narrow, sorted files were being dragged into each sort, but sparing them gained nothing. At one file a
week, five never share a value and such a query reads 1.32 times the rows, against 1.09 with four.

The catalog cuts long bounds and rounds the upper one up, so two sorted neighbours could seem to overlap for ever. The
planner ignores the last bytes of a bound.

## `table_changes` is net within each version

Netting across the range would hide a bad load that was later deleted, which is what an audit looks for, and would leave
`_version` without a meaning. The net of a range is one `GROUP BY` over the result; the reverse cannot be had.

## Measured, and left as it is

Single runs on 13 million sales in three files, with two workers on cores that other work overloaded:

| Statement | Seconds | Why |
|---|--:|---|
| `UPDATE` of one row | 2.6 | A full file is rewritten by one worker. Ranges of rows could share that out, but would leave small files |
| `table_changes` of that version | 4.9 | Both files are grouped on the coordinator |
| `MERGE` of 1,000 rows with inserts | 0.5 | The table's keys travel to the coordinator, so this grows with the table |
| `OPTIMIZE` to a new `cluster_by` | 7.0 | One sort on one worker |
| `CREATE TABLE AS` of all rows | 4.6 | It left 72 files, since a batch ends after 200 ms |

## The rules in full

A rewrite copies untouched column chunks as bytes, unless the file has a mask, a `cluster_by` column is set, the changes
take over 32 MB, or under a quarter of the file could be copied. Nested columns, those [stored as
text](../docs/loading.md#table-files) and chunks with a NaN are never copied.

A single statement that is catching up starts over if it reads its table more than once, or joins rows that another run
might not give, as from `any_value` or a sum of floats. After two such tries, or twenty others, or others that took 10 s after the first, other commits to its
table wait for it: for at most 10 s plus four times its last try, or 3 s if its coordinator is lost. If its row count
was reported before its Sync arrived, catching up must give the same count.
