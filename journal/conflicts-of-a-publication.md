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
replace only the matched rows, so no other row counts. A commit that changes no load's rows on balance, such as `SET a = a`, counts for nothing.

That alone refused too much. An update such as `SET amount = abs(amount)` leaves some of its rows as they were, and the other side then
conflicted by any row of the load. So something must clear the doubt.

| What clears it | Why it lost or won |
|---|---|
| A column whose values each went once and came once, as an ID's do | It was built, and lost data: a permuted column looks the same ([7161](bugs/7161-a-permuted-column-hides-a-conflict.md)). This entry claimed that masks stayed exact, but it cleared masked rows too |
| Nothing | It refuses ordinary repairs of tables with an ID |
| A count of the rows left as they were, or the assigned columns, in the commit | It is the best, and needs a new field in the log and the history. It was not built |
| **The columns that the commit's statements did not assign, read from `sys.history`** | It won |

A row can only get the earlier values of another that agrees with it in all those columns. If there is no such row, it is in no doubt.
A text that is cut, gone or not understood names no such column, and neither does one of a `PUBLISH` or an `ALTER TABLE`.

What is left:

- If those columns do not tell them apart, the other rows of the load in a rewritten file conflict though nobody changed them
  ([7241](bugs/7241-publish-refuses-a-carried-row.md)). The message says so.
- A row that an update provably left as it was counts as unchanged, even if it was masked. So do the rows of a load that have only
  exchanged all their values, since that leaves the same rows as no update. This entry first said that no statement can tell the two apart.
  That is false beside a dropped column, which the other side still has ([7450](bugs/7450-a-dropped-column-hides-an-exchange.md)), so they count there.

## Cost

These are three publications each, in seconds, on four cores of a crowded machine. The clone updated one row in 97, which rewrote
every file, and so did the table in the second column. The two programs ran one after the other, before the fix of 7161.

| Rows | Program | Only the clone changed | Both changed |
|---|---|--:|--:|
| 1,000 | 0.5.0 | 0.06-0.07 | 0.04-0.07 |
| 1,000 | This one | 0.06-0.07 | 0.08-0.10 |
| 1 million | 0.5.0 | 0.67-0.78 | 0.73-0.77 |
| 1 million | This one | 0.62-0.75 | 4.95-5.98 |

If both have changed, each side's rewritten files are grouped twice by all columns. Writing those groups once, as the balance does,
would halve that.

## Repeats that the manual allows

These were looked at with the same bugs, and are unchanged. This entry first said that none can be told from a true repeat. That is not
so for the first.

- **A `request_id` that is used again for `INSERT ... SELECT` from a refilled table.** The second write is acknowledged and stores nothing.
  Its source has changed since the first, which the catalog can see. But a true repeat may also meet changed sources, since a feed goes on
  between the tries, and a refusal would have to tell that client the outcome. An error could, so this is the open bug
  [7375](bugs/7375-a-request-id-hides-a-refilled-source.md).
- **An ID that stays on a pooled connection.** The next client's different write is refused. An equal one has the bytes of a repeat. The
  repair guide now uses `SET LOCAL`, as the other examples do.
- **Writes of an autocommit batch that differ between tries.** They have no ID, and look just like new writes after a repeat.
- **`ONLY_NEW` of a table's own export, or of what the first releases loaded.** The catalog has no record of those objects. It could have
  one of an export, so that is the open bug [7376](bugs/7376-only-new-loads-a-tables-own-export.md).
