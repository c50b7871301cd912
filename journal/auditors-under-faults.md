# Tags, publishing, steps and the history under faults

[The independent check](independent-check.md) knew nothing of what this release added. Its new clients, the *auditors*, were written from the manual by
a model that had written none of those features. They share the check's faults, model and record, and run alone or beside its general clients.

## What is promised, and how it is checked

| Promise | The clients | Checked as |
|---|---|---|
| A placement group changes no answer, though its one worker sends only top rows or a count | Tiles of four stores, on a sorted table and on its copy, for a few busy stores and many others | `exact` |
| Cached blocks follow a resize, and warming changes no answer | A resize every 3 s, beside workers with old, empty and damaged disks | `exact`, `available`. A run needs handovers, standbys and notes |
| A summary's cells are right from the version of a change on | A read of all cells just after each correction of 2 to 80,000 rows, each moved, closed or reopened shop, and each `PUBLISH`. They have sums, extremes and sets | `exact`. `served_by` must show cells after each kind |
| A tag keeps its version, also if it is made as that expires | The age of the tagged version rises after a success and falls after a refusal. Each tag is read until it is twice as old as the retention | `exact`, `available`, `retention` |
| Collection never takes a tagged file | Before a tag is dropped, the store is listed, since caches would hide the loss | `tags` |
| A dropped tag is gone, and keeps nothing | A read after each drop | `tags`, `expiry`, `collection` |
| `PUBLISH` applies the clone's changes once, and keeps the table's | Clones of a named version, and of a transaction's while others commit | `exact`, `exactly once` |
| It gets `40001` just if both sides changed a row | Three in ten aim at that | `publishing`, both ways |
| `FOR VERSION AS OF`, `FOR TIMESTAMP AS OF`, `AT (TAG ...)` and `as_of` mean the same, and today's policies hold | Each read of the past draws a spelling. One client is bound by a policy | `exact`, `grants` |
| `EXCEPT ALL` of versions and `table_changes` give the difference | Both directions, with many equal rows, against a number, a tag or the present | `comparisons` |
| The history has each statement once, with its user and version, and a crash loses at most 10 s | Each read has a `query_tag` of its own | `query history` |
| A user sees only her own statements | The bound client reads the history | `grants` |
| A deleted statement leaves the store for good | Quoted secrets are deleted, and every segment is then searched. Half stay, to show that the search finds them | `erasure` |

Not checked here: a tag's `RETAIN`, tags in backups, a clone whose columns have changed or that has loaded objects, and `sys.history`'s statements. Tests without faults have those.
No client can see that a group was used. On a quiet cluster with the same table, each tile asked one worker of four, and a wide scan three.

## Planted faults

`test_audits.py` plants 23 breaches in a record, and each is reported under its name. Five bugs were also put into one build of the product. A run of 40 s on it, which went on for three
more minutes since it never saw a conflict, caught them all:

| The bug | Breaches |
|---|---|
| Collection ignores tags | 237 `available` |
| `PUBLISH` ignores a conflict | 26 `publishing` |
| A state serves whatever the version of its looked-up table | 19 `exact`, to which the bug above may have added |
| The history drops one statement in 499 | 83 `query history` |
| A deletion from it writes nothing | 55 `erasure` |

## Runs

All are on one machine that others kept busy, with 1.1 to 1.3 million sales.

| Commit | Run | Faults | Answers | Writes | Comparisons | Published, conflicts | Tags kept, refused | Erasures | Breaches |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 60fdef5b | Auditors, seed 1, 30 s | 19 | 1,936 | 266 | 87 | 10, 5 | 26, 27 | 14 | 0 |
| The same | Auditors, seed 2, 150 s | 34 | 7,082 | 1,002 | 369 | 55, 27 | 80, 88 | 43 | 0 |
| 8589b7fa | All clients, seed 3, 240 s | 38 | 12,909 | 2,629 | 371 | 54, 15 | 63, 70 | 46 | 0 |
| 46e23e27 | All clients, seed 5, 300 s, backups | 52 | 15,400 | 2,763 | 422 | 48, 25 | 74, 82 | 48 | 0 |
| 93fb0de4, before its rebase | Auditors, seed 6, 240 s, faults of workers and their hosts only | 46 | 13,310 | 1,720 | 661 | 93, 45 | 159, 164 | 79 | 0 |
| aea4f68d | All clients, seed 7, 360 s, backups | 51 | 11,168 | 2,530 | 361 | 32, 17 | 56, 63 | 54 | 0 |
| bb8c0cd3, at the code freeze | All clients, seed 8, 200 s, backups | 37 | 10,027 | 2,023 | 284 | 30, 16 | 51, 57 | 43 | 0 |

## What reading and trying found

The runs found nothing. Some fifty short histories, written to lose or expose rows, and reading the code found these:

- **`PUBLISH` could take a row that nobody had deleted.** Two rows differed in one column. Both sides deleted the first, and the column was then dropped, so the second looked like it.
  Counting the equal rows at the clone's version would tell more cases apart, but has to read that version. Such a publication is refused instead.
- **A late write could put deleted statements back into the store,** and a failed save was passed over. [The history's entry](query-history.md#one-rule-for-all-changes) has both.
- **A summary's earlier state was dropped as soon as a looked-up table was replaced,** so reads of the past went back to rows. The rule asked the new table how far its past reached.
  The test for it slept 2 s and upkeep came after 3, so it had failed only once, on a busy machine. It now waits for upkeep, and fails each time without the fix.

Restores of a published clone, clones of clones, races with loads, policies and columns, tags that are made again, grants that are younger than a tag, 14 spellings of a password,
checks, lending views, `SET ROLE`, and `EXCEPT ALL` across renamed, added and protected columns gave nothing.

## The simulator

The changes that brought tags to `tests/sim` left it as strict. The older scenarios draw the same numbers, no check of theirs was relaxed, and the removable rule `horizon` means what it did.

`meta-publishing` is new. Three users remake, change and publish one clone beside restores and every fault, and a file stands for a row. It catches the removal of the
rules `published-once` and `reads-unchanged` in its first seed.

Its seed 3561 failed, and the oracle was wrong. The only replica's clock was a day behind when a commit was stamped, and jumped forward before that commit became visible. Reads had
really missed it, so the product refused the times between. The oracle took the stamp for true, and the commit for prompt. It now allows that doubt from such a jump to the next slot.
Seeds 1 to 10,000 then passed.

Seed 2513 of `meta-tags` found a fault of the product, which had nothing to do with tags. A new database had one replica cut off, and another's clock 3 s behind. A silent replica counts as the
last agreed time, but there was none yet, so the slow clock dated the first commits, and a read by time showed them too early. A new log's first slot now waits until the silent replicas could not move
its time by over 1 s. So a database does not start on two replicas whose clocks disagree by more than that.
With that rule, 12,000 new seeds each of `meta-tags`, `meta-publishing` and `meta-repairs` passed, and so did 6,000 each of chaos, take-overs and one replica down.
