# Erasing rows with `VACUUM`

## The problem

The manual erased a row by `DELETE`, `OPTIMIZE` and a retention of 0. On a table that had ever been rebuilt, the row stayed
readable, because a dropped table keeps its own retention. The error for a later version even named "the oldest readable
version", while an older one answered. A newcomer's trial found both, and also the erased value in the catalog's log.

## The choice

`VACUUM t RETAIN n HOURS` logs one new kind of write, which names tables by their IDs and moves their horizons. Collection and pins
work as after any round. Letting a shorter retention reach dropped tables was rejected: it would take pasts away without being asked,
and would also give up the table's future versions.

**It expires less than it lists.** Expiring the name's whole family would destroy the past of `stock` if that was once built under the
same staging name as `customers`. So it expires the table, those that it replaced, and the dropped ones that had its name. The rest
of the family is listed.

## What else held the values

These were found by reading the code.

| Holder | What was done |
|---|---|
| Masked files | Each is rewritten by itself. `OPTIMIZE` would also merge and sort, and gives up in silence after 32 rounds |
| A compaction that catches up with the `DELETE` | It masks the row in a new file. So a file is clean only once it has been seen without a mask, or `VACUUM` wrote it |
| A write that began before the rewrite | It undoes a compaction to win, and so brought the masked file back. The expiry now forgets the table's compactions, and that write gets `40001`. `VACUUM` looks again after its expiry, and after two rewrites has other commits wait |
| Sorted copies and summaries | Each part with a source that no live table has is dropped, and then built again |
| A table's overall bounds | They enclosed all files that were ever added, so every checkpoint kept an erased maximum. They now narrow at each collection |
| The log and checkpoints | Listed. A forced checkpoint would have to wait for collection, and so for pins |
| Clones | Listed. Shared files find one only until both sides have been rewritten, so a clone now notes its sources' names |
| Pins, dropped columns, other tables' mappings of keys | Listed. Rewriting for a dropped column would rewrite the whole table to erase one row |
| Backups, exports, samples, caches, texts of queries | The guide names them |

A test searches every object of the store for an erased maximum until it is gone.
