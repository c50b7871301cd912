# Where grants are checked

## Problem

A table can be reached in many ways: by name, through a view, `AT`, `as_of`, `table_changes`, a clone, a restore, a
reused result, and the system tables. A check in each would sooner or later miss one.

## Decision

**Reads are checked by the snapshot.** Every one of those paths gets its tables from `catalog::Snapshot`, so a session
wraps each snapshot that it pins in one that refuses or hides. Nothing above it knows about users. An administrator gets
the plain snapshot and pays nothing.

**Writes are checked by the draft**, the code that both shows a transaction its own writes and applies a commit. So
the check runs when a statement is staged and again in the log's order. The first plan was to check in the coordinator
alone. That lets an administrator who is demoted commit `ALTER USER me ADMIN` from a transaction opened before.

## Options not taken

| Option | Why not |
|---|---|
| Grants by table name | The past resolves names at its own version, so a grant on a new `sales` would open the dropped one's past |
| Judge a past version by the schema that it had then | Moving a table into a closed schema would leave all its rows readable under the old name |
| Views with their owner's rights | Useful for hiding columns, but only safe if the optimiser never moves a reader's expression below the view's filter, since an error message can show a row. DuckDB has no such barrier |
| One map of users, copied for each change | A coordinator keeps a view of its last 4,096 slots. Creating 4,000 users one by one would hold an estimated 650 MB; with 128 shards a change copies one |
| Refuse to start beyond loopback without a certificate | Operators would look for a switch that turns TLS off. A self-signed certificate with SCRAM's channel binding needs no set-up and still exposes someone in between |
