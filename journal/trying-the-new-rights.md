# Trying the new rights and VACUUM

Someone who wrote none of them read and then tried [the families](families-of-names.md), [PostgreSQL's
privileges](privileges-of-postgres.md), [the grants on folders](grants-on-folders.md) and [`VACUUM`](erasing.md), on running clusters.

## What was found

Each of these is mended, and has a test that failed before.

| Find | Cause | Remedy |
|---|---|---|
| An open transaction still read a rebuilt table's past after its user had lost the role, or the grant, on today's table | The check for revocations skipped the family, so that a rebuild would not end a transaction's reads | Only a table that was live when the transaction began is exempt |
| `VACUUM customers` destroyed the past of a live `archive` that had once been `customers`, if that was since replaced or undropped | Its earlier self was a dropped table that had had the name | A line of tables is spared or erased as one |
| `VACUUM` of a dropped table left the ones that it had replaced under another name | Only the live table's line was followed | The same rule |
| The report missed a dropped column if one commit both wrote the rows and dropped it | It compared the files' ages with the drop | Every file counts until a rebuild |
| The report missed another clone of the same source, once they shared no file | It looked only up and down the chain of clones | It compares the sources too |

## The limits in a replay

Release 0.4.0 counted the expired tables that it still knew towards the limit of 100,000, and this release keeps other ones. A logged
write could therefore be refused in the replay although it had been committed, or the reverse. The same held for the 4 million remembered
objects, since a record stayed as long as its table was known. And new writes rested on that count too, on which replicas need not agree.

| Option | Outcome |
|---|---|
| Keep 0.4.0's record of successions for the replay | It is exact, but keeps most of the 806 lines that families removed, for a database at a limit |
| Only a step in the changelog | The loss would still be silent |
| **Bound what the old release can have counted, and stop if the bound is too high** | Chosen, as `replay/expired_room` |

The old release had what its checkpoint has, and at worst forgot nothing after it. So a write that fits even then, or that no expired
table can have touched, is replayed exactly. Any other stops the start before anything is written. New writes count no expired table at all.

The way round was tried with the real 0.4.0 and 100,000 tables: the upgrade stopped with its message, 0.4.0 opened the store again, and
after 5,000 commits the upgrade went through. The bound is coarse for objects, whose shared entries it may count many times. That can
stop a start needlessly, but never lets a wrong one pass.

## What held

- **dbt 1.11.7** built a project of 50 nodes three times as a user who is no administrator, and none failed. That includes `grants` of `select`,
  `insert` and `all`, and a model with a policy. A reader got every earlier version of the tables, and only the policy's rows. The past of a view that dbt
  had dropped by `CASCADE` was closed to her, as in 0.4.0. The results were not compared with PostgreSQL's.
- **75 random histories** of 14 steps were made by 0.4.0, with renames, clones, `UNDROP`, policies, column grants and short retentions. Of 6,748
  reads by three users, the upgrade closed 50 and changed no other. Neither a restart nor `VACUUM` opened any, and no live row changed.
- **378 forms of `GRANT` and `REVOKE`** on a new role: none that 0.4.0 accepted was refused. Random series of them gave the same grants after the replay.
  `REVOKE ALL ON SCHEMA public FROM PUBLIC` is refused once some user has a grant on one of its tables, as intended.
- **Folders** stayed closed to encoded dots, patterns, `FORGET_DELETED` and a revocation within a transaction. A `REJECTS_TABLE` stayed closed to
  its schema's readers through a replacement, a drop and the reuse of its name.
