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
| **One index, replaced with `If-Match`** | It holds runs of consecutive numbers, so it grows with hours and coordinators and not with statements |

A store without an index gets one from a listing. That one rule opens the stores of 0.5.0, mends a damaged index, and lets an operator give up a lost segment.
The keys of 0.5.0 stay as they are, so no object is copied. Their lower revisions enter the index as expired.

Segments are still replaced with `If-Match`. With create-only writes, a late request can always make a deleted key again.

## Who may write

A read or a deletion waits for every name that has an open lease. A first design waited for every lease, but a coordinator that crashes and starts again would then
close the history for ten minutes. So an answer counts for all leases of its name, and safety rests on the store instead:

1. A segment is created empty and entered into the index. Texts reach the store only by replacing a content that the writer has read.
2. A writer reads the segment, then the index, and then writes.
3. A deletion notes in the index who has missed its roll call, and then rewrites those writers' open segments.

So a writer either sees that it is excluded, or its write names a content that is gone. An excluded writer drops all its unsaved statements, since storing the
deletion's condition for it would store the very value. Only a deletion excludes anybody: to drop statements whenever a lease closes would lose them for nothing.

After any failure a writer goes on in a new segment, so no trouble with one object holds up later statements. The failed batch may still land, so readers skip
repeated IDs in such hours.

## When a segment expires

Ages are counted on the log's clock. A logged setting that a majority of replicas agrees on would be like the retention of versions. But replicas that are started by
hand lack that flag today, so an upgrade would have cut a history of a year to 30 days. Instead, each segment keeps the retention under which it was saved, and a
sweeper goes by the longer of that and its own. The price is that lowering the flag shortens nothing that is there. A `DELETE` does that.

A first version left the life of a database's first segment unset, since the first index is made from a listing. The next sweeper then gave it its own short
flag, which a repeated test showed. A writer now sets the life of its own segments, and any other listed one gets at least 30 days.

Reads no longer hide statements by their age. A statement that was hidden but stored could not be deleted.

## What it costs

One coordinator on a store with a latency of 27 ms ran a statement and then read or deleted it, on a crowded machine. The two programs took turns, and each figure
is a median in seconds.

| | 0.5.0 | With the index |
|---|--:|--:|
| `count(*)` | 0.43, 0.37, 0.37 | 0.20, 0.24, 0.19 |
| A `DELETE` | 0.80, 0.63, 0.65 | 0.60, 0.39, 0.56 |

A large history was not timed. The store must now honour `If-Match` on writes, which 0.5.0 did not ask of it.
