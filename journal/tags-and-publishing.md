# Tags, publishing a clone, and comparing versions

## The problem

A trial of the manual as an auditor would use it found three gaps. A quarter's end could not be kept past retention, except by
a writable clone of each table. A repair that had been tried on a clone could not be applied without dropping the loads since.
And `EXCEPT ALL` of two versions took 46 s of CPU for 5 million rows, however little had changed.

## Tags

| Option | Why it lost or won |
|---|---|
| A hidden clone of each table | It loses views, grants and names, and takes a table's ID for each table |
| Hold each table's horizon at the tag | It keeps every later version too, so seven years of a feed's files |
| **A pin of every table, held by the catalog** | Collection already spares single pinned versions below the horizon. It won |

Two races needed rules, and the simulator catches the removal of each (`tag-is-retained` and `tag-end-seen`):

- A tag's commit is refused if a horizon has passed its version, even if the writer's pin still keeps the files. Otherwise
  `VACUUM` could report that no tag keeps the erased rows, just before one does.
- An ended tag's version is spared until every lease has seen the end. A coordinator that lags may still start to read it.

**A wrong guess:** that rights needed no change. A grant opens the columns that a table has had since the grant was given, which
was read from the table's kept definitions. A tag keeps an early definition long after the later ones are collected, so a reader
whose grant was younger than the tag lost it at the next rebuild. The dropped table's last definition now counts too.

A version that one table has already let expire gets no tag. A tag with holes would be found out years later.

## Publishing

| Option | Why it lost or won |
|---|---|
| Swap files, and undo the table's compactions | It reads no data, but conflicts by file. One correction of any row in a merged file would refuse the repair, and days of compaction would be undone |
| Replay the clone's statements | They would meet the rows that were loaded since, which nobody has looked at |
| **Apply the balance of rows** | It needs no new operation on files, so summaries, conflicts and collection see an `UPDATE`. It won |

The first two were only reasoned. [The design](../docs/inside/writes.md#publishing-a-clone) lets its `DELETE` take too much, and
writes the excess back. That one rule covers equal rows, values that compare as equal but differ, such as `1.5` and `1.50`, and
collisions of the hash.

A clone can be published only once. A second time would need a base that moves, also for the record of objects, and a new clone
costs nothing.

**What failed.** All tests passed on small tables, and on 200 million lines the first `PUBLISH` was still planning after nine
minutes. Its `DELETE` joined on all 45 columns. Each key put a filter on the scan, and the estimate of a column above those asked
each filter's input twice. Any join on so many columns had that fate, so the estimator now remembers what it has traced. The
`DELETE` also joins on a few keys and a hash.

## Comparing versions

`EXCEPT ALL` leaves out the files that both sides have, if both apply the same filters and projections to them. Of a file with
two different masks, it reads only the rows that differ. It is decided on the optimised plan at each run, so kept plans stay
valid. It does not see through a compaction between the two versions. `table_changes` does, but needs every version between.

## Figures

`python -m bench.record.audit_costs` took these on the settled retail portal, with no queries running. Each is the range of three
rounds, in seconds. The host was shared and busy. At 200 million lines, Varve had six cores, of which its own upkeep used about
four throughout, so those times are upper bounds.

| Step | 1 million lines, 2,100 changed | 200 million, 17,000 changed | 200 million, 410,000 changed |
|---|--:|--:|--:|
| `CREATE TAG` | 0.17-0.26 | 0.23-0.54 | 0.27-0.55 |
| A day's sum at the tag | 0.05-0.09 | 0.08-0.23 | 0.09-0.18 |
| `UPDATE` of the clone | 0.35-0.54 | 0.44-0.65 | 1.4-2.9 |
| `EXCEPT ALL` with the clone | 0.14-0.20 | 0.32-1.05 | 16-35 |
| `PUBLISH`, before the change below | 0.47-0.54 | 5-17 | 43-75 |
| `PUBLISH`, after it | 0.45-0.65 | 1.8-3.0 | 14-27 |
| `DROP TAG` | 0.30-0.60 | 0.28-0.43 | 0.32-0.44 |

So the cost follows the files that a change has touched, and not the table. That is still dear if the change has rewritten
large files, since all their rows are then compared on all columns.

`PUBLISH` did that four times: for the bounds of its `DELETE`, for its keys, for the `DELETE`, and for the new rows. It now
writes the balance to scratch files once, and its `DELETE` masks a large table's rows, so that no second rewritten file has to be
compared. On a table of 1 million rows and 31 columns with a sixth of them changed, old and new alternately, that took 1.1, 1.6 and
1.3 s in place of 3.1, 1.8 and 2.1, and 3.2, 4.8 and 3.5 core-seconds in place of 10.0, 6.2 and 6.7. The table's two rows
for `PUBLISH` are from two runs, and its other rows from the first. In the second, `EXCEPT ALL` took 0.36-3.5 s and 16-56 s at 200
million lines, and one `UPDATE` of a day took 21 s.

The log shows some of that upkeep: Varve compacts the clone, and builds parts of its source's sorted copies for it. That is
wasted on a clone that lives for a minute, and each of its merges gives `EXCEPT ALL` more files to read.

The next step is to compare a rewritten file with its input by position. An `UPDATE` keeps the order of the rows and copies
untouched column chunks as bytes, so only the changed columns would have to be read.
