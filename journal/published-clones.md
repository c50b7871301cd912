# A changed clone may not replace its changed source

A newcomer tried a repair on a clone, and published it with `CREATE OR REPLACE TABLE sales CLONE trial`. That dropped 80,000 rows
which a job had loaded in between, and nothing said so.

| Option | Why it was or was not taken |
|---|---|
| A notice | The rows are gone all the same, and schedulers read no notices |
| Carry the source's appends over to the clone | The repair would not have been applied to them, and updates have no such merge |
| Refuse whenever the source has changed | That refuses the return to a backup clone, whose purpose is to take changes back |
| Refuse if both have changed | Taken |

`CloneOrigins` follows each write's operations by name, and keeps two flags for each clone. Comparing versions would have needed
the last holder of a name, which may be forgotten, and could not order the statements of one transaction. By names, a swap, a drop
and rename, and a clone of the clone all come to the same check. A table that a query filled is no clone, so dbt's rebuilds pass.

A clone that has taken its source's place forgets that origin. Otherwise two tables that take turns under one name would be refused
for ever. At first it forgot too much, as [a tester found](trying-the-rules-that-fail-closed.md). The way round is a `TRUNCATE` of the source in the same transaction, which needs no new syntax and says what is meant.

The check runs at the commit, so a transaction hears of it only then. Each write looks through all clones' origins, of 32 bytes
each; that cost was not measured. Clones of earlier releases have no origin, since their checkpoints do not tell it.
