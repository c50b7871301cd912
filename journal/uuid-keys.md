# UUIDs and texts as keys

## The problem

The fast paths were made for integer keys: dictionaries, lists of a small table's keys, and distinct counts as bitmaps. Schemas that BI tools
sit on often use UUIDs or texts. On the `tools` portal at 100 million lines, distinct counts of UUIDs took about 27% of the CPU that was
charged to queries, and a filter on a dimension did not prune the facts that it was joined to by a UUID. The roofline for each is the same
query over integer keys.

## What each change gained

These are milliseconds of the workers' CPU with eight workers on a crowded machine, from single runs that did not alternate. The later
runs of "one order" also had carried filters.

| Change | Measured on | Before | After |
|---|---|---|---|
| Bloom filters for UUIDs and texts, tried with a join's few keys | One order, the median | 11 | 3 |
| The same | One order, the mean under writes | 409 | 12 |
| Numbering, written by hand in SQL | Distinct customers of 30 days | 300 | 55 |
| The same | Distinct customers of a year | 2,640 | 470 |
| Numbering by the planner, for plain counts only | 500 tiles with distinct counts, the mean | 34.9 | 23.6 |
| Also for rolling windows, and with another change to joins by composite keys | The same 500, with equal answers | 23.6 | 8.5 |

Three more changes landed with the [carried filters](agreements.md) and have no figures of their own: dictionaries for UUID columns, lists
of a small table's UUID or text keys as filters, and summaries of an amount that serve the amount times a joined rate. The last is for
decimals only, since floats would be rounded differently.

## Numbering by a dimension's file

A set of UUIDs costs 16 bytes a member to build, send and merge, and a set of dense integers a bit. So the values need numbers that all
workers agree on.

| Option | Verdict |
|---|---|
| Count hashes | Not exact |
| A dictionary of each column, kept by the coordinator | New state that every write, clone and restore must keep right. Not built |
| The value's row number in the largest file of the dimension that has it as a key | Chosen |

A data file never changes, so its row numbers need no upkeep. The file need not be complete or current either: values that it lacks are
counted apart, as before, and the two counts are added. If the file is gone, the query runs without it.

## What failed

- Bloom filters alone were the first plan for joins of two facts. With thousands of keys every row group passes for one of them, which led to
  the carried filters.
- Charging more for indexing a look-up table by wide keys, so that the planner would choose the other side, gave 79 ms against 69 to 79.

## What is left

Ad hoc queries that group by a customer's UUID still shuffle 16 bytes a group, and could use the same numbers.
