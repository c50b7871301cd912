# Views that keep their tables

A view found its tables by name, so after a swap by renames it read another table than PostgreSQL's would (bug 663).
Programs in DuckDB's dialect rely on that, so only new views in PostgreSQL's dialect change. Only the last option was
built.

| Option | Verdict |
|---|---|
| The view stores its tables' IDs, and follows their lineage | A table made in the same transaction has no ID, and a lineage is forgotten with its retention. Asking for one also stops a plan from being kept |
| The renaming session replaces the views | It cannot see all of them, and misses one that commits meanwhile |
| The catalog changes the view's list of sources in the write that renames or drops one | Chosen. Transactions, past versions and `CASCADE` need nothing more, and a read makes no further look-up. A transaction that renames or drops goes through the list of objects once |

At first each commit of a drop went through all views too. A test with 30,000 views then ran for minutes, so the catalog
keeps an index.

A mark starts the stored query of such a view, so logged commands do what they did.

PostgreSQL refuses a drop without `CASCADE`. Here that would let any reader keep a table's owner from dropping it, with a
view that the owner cannot see. So the drop succeeds, and the view fails until `UNDROP`.

`pg_depend` had to come with it: by dbt's source, it learns there which views went with the table that it dropped. dbt's
statements were compared with PostgreSQL; dbt itself was not run again.

## Columns

A view also found its columns by name (bug 770). Each source now lists what its columns are called, and the write that
alters or restores the table keeps that list current, as it does the table's name.

| Option | Verdict |
|---|---|
| The view stores column IDs | `CREATE OR REPLACE` gives new ones, and a table of the same transaction has no lasting ones |
| Refuse a rename under a view | Any reader could then block the owner, as with drops |
| Names in the tie | Chosen. A replacement needs no step at all, and a view without the list reads as it did |

`RESTORE` cannot go by ID or by name alone: after a swap and a replacement, both find the wrong column. It takes the
list that the view had at that version.

A whole row, as in `to_json(t)`, keeps the fields that it had when the view was made.
