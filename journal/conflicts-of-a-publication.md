# The conflicts of a publication

## The problem

`PUBLISH` netted a clone's changes by value, in the table's final columns, and saw a conflict only if the table lacked a row. Three
bugs lost data that way: [7020](bugs/7020-publishing-a-retyped-column-blanks-it.md), [7021](bugs/7021-publishing-past-a-dropped-column.md)
and [7080](bugs/7080-publish-misses-a-shifted-row.md). Rows have no identity, and a rewritten file does not say which of its rows were updated.

## Options

Only the last was built.

| Option | Why it lost or won |
|---|---|
| An ID in each row | It changes every file, and old files have none |
| Always mask the rows of a table that has a clone | It is exact, but a forgotten backup clone would change the cost of all updates |
| Compare a rewritten file with its input by position | A rewrite may join or sort files, and one commit may have several statements. A false match hides a conflict |
| Infer the updated columns from the net change | A shift by seven days leaves the weekday equal at both ends, and not between them |
| Refuse if both sides have changed the same file | One correction in a merged file would refuse any repair |
| **Compare by commit, and check each commit against its count of removed rows** | It won |

Within one commit, the rows that went and did not come back are certainly changed. `sys.history` says how many rows the commit
removed. If that is more, some updated row equals an earlier one, and all rows of the same loads in the replaced files count. Masks
replace only the changed rows, so they stay exact. A commit that changes no load's rows on balance, such as `SET a = a`, counts for nothing.

That alone refused too much. An update such as `SET amount = abs(amount)` leaves some of its rows as they were, and the other side then
conflicted by any row of the load. So a column now clears the doubt if each of its values went once and came once, as an ID's do.

Two cases are still judged wrongly:

- Without such a key, the other rows of the load in a rewritten file conflict though nobody changed them. The message says so.
- An update that permutes a unique column, so that its rows come to equal each other's earlier values, passes for one that kept the
  column. Its files are those that such an update would give.

## Cost

These are three publications each, in seconds, on four cores of a crowded machine. The clone updated one row in 97, which rewrote
every file, and so did the table in the second column. The two programs ran one after the other.

| Rows | Program | Only the clone changed | Both changed |
|---|---|--:|--:|
| 1,000 | 0.5.0 | 0.06-0.07 | 0.04-0.07 |
| 1,000 | This one | 0.06-0.07 | 0.08-0.10 |
| 1 million | 0.5.0 | 0.67-0.78 | 0.73-0.77 |
| 1 million | This one | 0.62-0.75 | 4.95-5.98 |

If both have changed, each side's rewritten files are grouped twice by all columns. Writing those groups once, as the balance does,
would halve that.

## Repeats that the manual allows

These were looked at with the same bugs, and are unchanged.

- **A `request_id` that is used again for `INSERT ... SELECT` from a refilled table.** A true repeat also meets changed sources, since a feed
  goes on between the tries. Comparing the sources would refuse that repeat, and its client could not learn the outcome. An error
  could tell it, though, so this is the open bug [7375](bugs/7375-a-request-id-hides-a-refilled-source.md).
- **An ID that stays on a pooled connection.** The next client's different write is refused. An equal one has the bytes of a repeat. The
  repair guide now uses `SET LOCAL`, as the other examples do.
- **Writes of an autocommit batch that differ between tries.** They have no ID, and look just like new writes after a repeat.
- **`ONLY_NEW` of a table's own export, or of what the first releases loaded.** The catalog has no record of those objects. It could have
  one of an export, so that is the open bug [7376](bugs/7376-only-new-loads-a-tables-own-export.md).
