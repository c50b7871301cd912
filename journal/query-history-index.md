# The query history gets an index, and follows the rules of table files

Release 0.5.0 built [the history](query-history.md) beside the safety rules, and nearly all tests had it off. Testers then found nine ways to lose it, to read it
short, or to keep a deleted text (bugs 7039 to 7043 and 7081 to 7084). They have four causes. Only a listing said which segments exist. One node's date and flag
said which had expired. Nothing bound a coordinator that had dropped out. And nothing asked whose store it was.

## Which segments exist

Only the last option was built. The others were given up on paper.

| Option | Why it lost or won |
|---|---|
| The catalog lists them | At 3,000 statements a second there is a new segment each second. Each would be a slot, an idle cluster's log would grow, and backups would have to leave them out |
| A listing of keys that stay | It mends MinIO's listings, but cannot tell that an object is lost |
| An index for each hour or each writer | A read of a month takes hundreds of further requests, and something must still list the indexes |
| **One index** | It holds runs of consecutive numbers, so it grows with hours and coordinators and not with statements |

A store without an index gets one from a listing. That one rule opens the stores of 0.5.0 and mends a damaged index. The keys of 0.5.0 stay as they are, so no
object is copied. Their lower revisions are swept.

## The first design, with `If-Match`

The index was one object, and so was each segment. Both were replaced with `If-Match`. A segment was created empty and entered into the index. A writer read the
segment, then the index, and then wrote, and a deletion rewrote the open segments of absent writers. So a late write named a content that was gone, and failed. A
failed batch could still land, so readers skipped repeated IDs.

It passed its tests, but asked more of a store than 0.5.0 had, and the history stopped on stores that had worked ([7264](bugs/7264-the-history-needed-if-match.md)).
The wrong guess was that an upgrade step makes up for that.

## Without `If-Match`

Only the last option was built.

| Option | Why it lost or won |
|---|---|
| Keep `If-Match` where a store has it | There would be two protocols, and the rarer one would be the less tested |
| Only a segment's owner writes it | The segments of a process that is gone need another owner, which is the same problem again |
| Order the changes in the log | It lost above, and would now cost a slot for each save |
| Numbered indexes, of which a listing finds the newest | A listing can miss both the old and the new one, and a deleted number can be created again |
| **Numbered indexes that are probed, and dropped as the log's slots are** | It needs only create-only and plain writes |

1. Each content of a segment is created once, under a key that is never used again. It counts only while the newest index names it.
2. A change creates the index with the next number, and empties the one before. So that key stays taken, and the loss of the newest index shows. A thousand numbers
   are dropped at a time behind a permanent marker, which is checked after each read and write.
3. The index takes an object only in place of the revision that its writer has read. It notes each writer's last batch, so a save whose outcome is unknown is asked
   for again, and readers need not skip repeated IDs.
4. A sweep lists, changes a random mark in the index, and then deletes what the index does not name. The index refuses an object that was sent under another mark.
   So a listing that misses an object only delays its removal.
5. A writer that does not learn the outcome of a segment's write puts an empty object at that key, so the request fails if it lands late.
6. A deletion ends with a second roll call and sweep. That waits for whoever was copying the deleted statements into a next revision.

Filled segments all get the same revision, so they still share a run. A deletion splits the runs that it touches.

Two things are weaker. A late write of a process that is gone lies in the store, unseen, until the next sweep. And an index that is made anew from a listing takes
each segment's highest revision, which may be a refused one if the damage comes before that is removed. So an operator no longer gives up a lost segment by deleting
the index, but by storing `lost` in the segment's place.

## Who may write

A read or a deletion waits for every name that has an open lease. A first design waited for every lease, but a coordinator that crashes and starts again would then
close the history for ten minutes. So an answer counts for all leases of its name, and safety rests on the index instead. A deletion notes there who has missed its roll call,
and the index takes no batch from those.

An excluded writer drops all its unsaved statements, since storing the
deletion's condition for it would store the very value. Only a deletion excludes anybody: to drop statements whenever a lease closes would lose them for nothing.

After any failure a writer goes on in a new segment, so no trouble with one object holds up later statements.

## When a segment expires

Ages are counted on the log's clock. A logged setting that a majority of replicas agrees on would be like the retention of versions. But replicas that are started by
hand lack that flag today, so an upgrade would have cut a history of a year to 30 days. Instead, each segment keeps the retention under which it was saved, and a
sweeper goes by the longer of that and its own. The price is that lowering the flag shortens nothing that is there. A `DELETE` does that.

A first version left the life of a database's first segment unset, since the first index is made from a listing. The next sweeper then gave it its own short
flag, which a repeated test showed. The index is now stored before any new segment, and a listed one gets at least 30 days.

Reads no longer hide statements by their age. A statement that was hidden but stored could not be deleted.

## What it costs

One coordinator on a store with a latency of 27 ms ran a statement and then read or deleted it, on a crowded machine. The two programs took turns, and each figure
is a median in seconds.

| | 0.5.0 | With `If-Match` | 0.5.0, on the later run | Without `If-Match` |
|---|--:|--:|--:|--:|
| `count(*)` | 0.43, 0.37, 0.37 | 0.20, 0.24, 0.19 | 0.40, 0.38, 0.37 | 0.59, 0.70, 0.73 |
| A `DELETE` | 0.80, 0.63, 0.65 | 0.60, 0.39, 0.56 | 0.66, 0.56, 0.80 | 2.00, 2.01, 1.94 |

A large history was not timed. Each save now writes the whole index, coordinators that save at once take turns at it, and each deletion lists all segments twice.
With eight coordinators that each had a statement to save, `count(*)` took 2.6 to 3.3 s.
