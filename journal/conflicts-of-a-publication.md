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

This refuses more than is due in one case: an update rewrote a file, changed some rows, and left others that it matched as they were or
shifted them. The other side then conflicts by any row of that load in that file. The message says so.

## Repeats that the manual allows

These were looked at with the same bugs, and are unchanged.

- **A `request_id` that is used again for `INSERT ... SELECT` from a refilled table.** A true repeat also meets changed sources, since a feed
  goes on between the tries. Comparing the sources would refuse that repeat, and its client could not learn the outcome.
- **An ID that stays on a pooled connection.** The next client's different write is refused. An equal one has the bytes of a repeat. The
  repair guide now uses `SET LOCAL`, as the other examples do.
- **Writes of an autocommit batch that differ between tries.** They have no ID, and look just like new writes after a repeat.
- **`ONLY_NEW` of a table's own export, or of what the first releases loaded.** The catalog has no record of those objects.
