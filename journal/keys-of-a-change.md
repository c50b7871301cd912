# A change is pruned by its join's keys

## The problem

A `MERGE` of two rows read all 2,000 files of its table, where the same join in a query read two. The whole table also counted as read,
so every append beside it was a conflict.

## The decision

The statement is planned twice. The first plan is cut down to the other side of the join that lies directly above the changed table, and
gives its keys. They become at most 128 ranges for each column. Those prune the files, skip row groups, and are logged as what was read.
A statement without such a join keeps its first plan.

| Option | Why not |
|---|---|
| The pruning that queries get while they are split | It runs only where it seems to pay, by the files of today. A read set must also be narrow for a table of three files |
| The other side's bounds, from statistics | Two keys at both ends keep every file |
| Holding the other side's rows, to read them once | It would also serve a side that is volatile. It was not built: a small side is cheap to read again |

## Figures

`merge-reads-every-file.py` now reads 4 files: two of the table, and the other side twice.

My first ranges had equally many keys each. Then 100 old keys among 10,000 recent ones made two ranges that covered the whole table.
Now the widest gaps are left out, and the scan skips row groups by the ranges. That `MERGE` on 30 million rows took the workers 3.0, 1.8
and 1.4 s of CPU before, and 1.1, 0.4 and 0.7 after. These runs did not alternate.

## Limits

Columns are judged one by one, so the keys (1, 2) and (3, 4) also cover (1, 4). A correlated `EXISTS` between columns of different types
is not pruned.
