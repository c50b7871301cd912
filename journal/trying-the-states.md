# Trying the states

[Summaries as states](summaries-as-states.md) had given one wrong answer, which the tests missed because their summaries were
tiny. So a tester who had not written the code ran random histories against summaries that are large enough to get masks.
**No answer was wrong.** One bug made right queries fail, and is fixed.

## Method

A table had 150,000 or 400,000 rows, five tables to look up, and three or four of twelve summaries, often with an index. Most
summaries had tens of thousands of cells. Each query was a digest of all its groups. It ran with and without `derived_files`
in one transaction, and three in ten ran with `result_reuse` on. One in ten read a clone, and one in ten a past version.

The histories drew from these writes:

- Loads that continue baskets, and `UPDATE`, `DELETE` and `MERGE` that move rows between cells or split baskets. Some set keys to
  NULL, infinite dates or the ends of their types.
- Members of looked-up tables that were moved, added and removed, also by `CREATE OR REPLACE`, renames and `RESTORE`. One look-up
  was snowflaked, and one had a text key.
- Transactions that changed facts and looked-up tables together, with savepoints and rollbacks.
- `TRUNCATE`, `RESTORE`, clones changed on both sides, widened and swapped columns, new sort orders, `OPTIMIZE` and `VACUUM`.

Queries had bounds that divide hours, and the later runs used seven time zones. Some runs kept versions for only 4 s.

## Results

| Histories | Runs | Writes | Compared answers | Served by a summary |
|---|--:|--:|--:|--:|
| One writer | 16 | 1,700 | 14,143 | 7,293 |
| Two writers and a loader, on two coordinators | 10 | 2,147 | 17,677 | 12,709 |
| The same, with 69 kills of workers and coordinators | 9 | 1,432 | 13,722 | 8,997 |
| 8.6 million rows, with one writer or racing ones | 3 | 496 | 1,303 | 729 |
| All | 38 | 5,775 | 46,845 | 29,728 |

A user under a row policy ran 150 of the rounds of queries. A rebuilt table had taken her grant in 63 of them, which ended early.
Five scripted histories compared 327 more answers. They had overflowing measures, NaN, restores across changes of columns, look-ups
that stop being unique or become views, and a short `statement_timeout`.

- No write failed for a summary's sake. The longest change took 15.3 s on the large table, where it met the limit of 15 s on
  waiting for summaries.
- No log had a crash or an unexpected fallback.
- Four runs ended with exactly the files that the catalog lists, three of them after kills and with a `--lease-timeout` of 8 s.
  With the default of ten minutes, a run with killed coordinators still had 149 more a minute later.

## The bug

Twenty-one queries got `53200` on tables of under half a million rows, with 1 GB for each worker. Those that were logged had a distinct
count by many cells. Our first guess was a sort in the background, and more sorts did not bring it back.

A thread that read a short tail first kept its few groups' values in bitmaps. The cells then brought 60,000 groups without any
value, so `PairSet` never weighed its form again, and gave each an empty bitmap when it closed. It now weighs it once more then.
Release 0.4.0 fails in the same way without any summary, if a column is NULL in all but the first groups. With the fix, none of
12,307 queries failed so.

## What was kept, and what was not tried

`tests/integration/derived/test_racing_states.py` is a short form of the racing histories, and `test_sparse_counts.py` has the bug.
Kills came at random times, not aimed at steps. No run had faults of the store or the metadata service, more than two workers,
or a table of more than two pieces.
