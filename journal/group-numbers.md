# Numbering groups

## Problem

A text key was hashed for each entry of each row group's dictionary, in every query, and again when threads merged. A key
from a large joined table was hashed for each of its rows that a thread met: 805 ms for 1.2 million accounts by their
handles, of which 60% went to the texts. Integer keys took a look-up even where they were dense. Figures are measured as in
[whole-scans.md](whole-scans.md).

## Options

| Option | Outcome |
|---|---|
| A *vocabulary*: number a column's values once for each worker, and keep each row group's map | Chosen for columns whose 256 to 2 million values repeat. `top_searches` 310 to 57, with tallies. They take at most a quarter of the operators' memory, and one that outgrows its share is dropped for 10 minutes |
| A vocabulary for a joined table's texts | Kept only for distinct counts. It copies every text, so it stopped at 2 million rows |
| Let the first row with the same text stand for it (*Let a joined table's rows stand for its texts in groups*) | Chosen. It takes 4 bytes a row, and none if the texts prove distinct; then the table's other keys follow from the row too. Accounts 805 to 90, `best_sellers` 50 to 19 |
| Take the top-N by the join's key, and join afterwards | Not built. It is wrong if two rows share a text |
| Let the packed word be the group's number (*Number dense groups by their keys' words*) | Chosen where at least half the words are expected to have rows. `top_searches` 44 to 26, `busiest_lanes` 12.3 to 6.6, `shipper_sizes` 55 to 42; nothing for `best_customers`, whose keys are too sparse |
| Count a sum's NULLs in the cache line of its group | Chosen. `top_searches` 26 to 22 |
| Prefetch look-ups in arrays over 2 MB | Chosen. `best_customers` 51 to 35, accounts 80 to 54 |
| Insert by a hash's tag, and compare the tuples afterwards | Dropped. A collision of tags broke the numbering in order of arrival, on which `DISTINCT` relies. It prefetches the tuple instead |

## Costs

The first query that groups by a joined text hashes the whole column on one thread, however few rows it wants, and so does
the first after the table changes. A single NULL, or holes among a table's keys, make a column count as not distinct: it
is then as right, but its other keys are read for each row. `SELECT DISTINCT` of many pairs gained little: 381 to 305.
