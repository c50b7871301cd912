# Grants against the past

## The problem

Four faults had one root: a grant was judged at one version and its object at another.

- A column dropped on Monday was open, through `AT (VERSION => ...)`, to a user granted the table on Tuesday. Reading the
  neighbouring code showed the same for a table replaced or dropped before a grant on its schema.
- An open transaction took grants from its snapshot, and the table's schema from the newest version. Moving a table into
  a schema whose grant had been revoked opened it.
- Once a dropped table's last version was collected, its schema was taken to be empty, and a reader with a pin was refused.
- `CREATE OR REPLACE` silently shed grants and options, though the manual recommends it for changing a type.

## Options

| Option | Why not, or why |
|---|---|
| Show only today's columns in the past | Takes from an auditor a column that she could read yesterday; breaks replaying old dashboards |
| Refuse any past version with a dropped column | The same, and also for queries that do not use the column |
| Keep every version of the grants | Exact, but the grants would have to be collected with the tables, for one question |
| **Date each grant** | Chosen. One number a grant. The past shows the columns that the table had at that date, or has now |

The check is in the coordinator's view of the snapshot, not in the commit. My first plan was to put it in the commit too,
beside the other checks of rights. That would lose data: a replica replays a log that an older build wrote, and would
refuse a clone that had been acknowledged. **Whatever changes a commit's outcome must hang on a new field of the command.**
For the same reason a replacement keeps grants only if its operation says `keeps_grants`. Copying the grants in the
coordinator was the simpler way, but a `REVOKE` that commits in between would have been undone.

Options are carried over by the coordinator, by column name, since the new table's column IDs are its own.

## What is left

Grants in a checkpoint of 0.1.0 have no date, and count as having always been there. Treating them as made at the upgrade
would have taken columns from readers who rightly had them.

## One host for a whole warehouse

A 30-minute fault run refused three writes when one host's disk filled: a shrink had kept the lowest worker numbers, which
were all on that host. Balancing fully after each shrink would move workers, and so lose caches, on most resizes. The rule
is now only that no host keeps all of a warehouse's several workers while another has room. It costs one cold worker, once.
