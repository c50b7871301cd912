# Defaults, roles, temporary tables and the history of queries

Nothing here was chosen by speed.

## Defaults

Adding a column to 2 PB cannot rewrite it. So a column has two values: its default, which may change, and what files without
it read, which never does. The catalog already knew which files lack a column. It does not compare the value with
conditions: those files *may* match, and workers decide. That loses pruning and counts from metadata on old files, and
spares a second place that orders every type.

Only constants are defaults. `now()` would have to be evaluated by loads, whose DuckDB has no session and no guard against
a user's expression.

Two traps. Clones share files and number their new columns alike, so a worker's kept copy of a joined column, which was named
by file, ID and type, would have served one clone the other's default. And reading a stored type while a statement was being
parsed took `FLOAT` in PostgreSQL's sense, and remembered that for the whole process; a test of widening found it.

## Roles and grants on columns

A role is a user without a password, so grants needed no second owner. A membership has a date, or joining an old role would
open columns that were dropped before.

A grant on a column is a scope of its own, not a list inside a table's grant. Every check that knows nothing of columns, such as
a clone's in the catalog, then sees no grant and refuses. The snapshot shows the table without the other columns, by the path
that already hid dropped ones, so kept results and plans needed no change. PostgreSQL refuses `SELECT *` there; we answer it.

## Temporary tables

| Option | Verdict |
|---|---|
| In the coordinator's memory | Workers could not join them, and dbt's are as large as a day's load |
| A transaction that never commits | Would hold its pin and its uploads for the session, and needs a second view of the catalog |
| Ordinary tables in a schema of the session | Chosen. Each write is a version, and shows in `sys.history` |

The schema's name holds the coordinator's incarnation, so others can drop it when that is gone. The catalog could do so when
a lease closes, but a paused coordinator loses its lease and keeps its sessions.

## History

It is appended to a file in the coordinator's folder once a second. A table would make a version with every flush. Objects in
the store would outlive the disk, but at 300 queries a second they are gigabytes a day, and need a retention and a way to
prune them. So 10,000 statements a coordinator remain the limit: minutes, at that rate.

## What the independent check found

All within an hour of the first commit, from the manual alone.

| Breach | Cause, and the cure |
|---|---|
| After a pause of ten minutes, `DELETE FROM t` emptied the real `t` | The temporary one had been swept, and the name fell through. A session now checks that its schema exists at every pin. No test waits that long |
| A repeated `CREATE TEMP TABLE` with a `request_id` made nothing | The first session's table stood for it. The schema is now part of the request |
| `sys.tables` showed stray memory | It looked up a hidden `cluster_by` column. Hiding columns now hides the key in one place |
| `REVOKE` left the past of a replaced table open; also in 0.1.0 | That table keeps grants under its own ID. The coordinator finds such tables in the history, and revokes there too |
| A damaged disk changed the history of queries, or made `sys.queries` fail everywhere | Its records had no checksum |
| `UNDROP` lost grants on columns | They are copied |
