# Functions, checks and the rest of a dbt project

Four of a trial project's 22 nodes failed: two for `CREATE FUNCTION`, one for a `CHECK`, and one for an index on a materialized view.

## Functions

A function is a catalog object named `f()`, beside tables and views. So it has versions, transactions, an `ADMIN`, backups and ties,
and a kept plan holds only while its look-up finds the same one. Built-in names come first and cannot be taken, so a query that
calls only those makes no further look-up.

DuckDB's macros were the obvious way to inline, and were not built. They replace syntax, so the body would be bound in the caller's
dialect and with its search path, and a random argument would be drawn at each use. Instead the arguments are bound first, and the
body is bound over them by a binder of its own. Whole numbers and texts that are constants go in as constants, since
`round(x, places)` needs one.

A view must record the functions that it finds, or a reader could put her own `mask()` first on her search path. A first version
found none if that path was empty, since DuckDB then asks no schema.

| On 10 million lines, CPU of a query in ms | Three runs of 40 |
|---|---|
| `sum(qty * price)` | 10.5, 6.5, 6.5 |
| `sum(worth(price, qty))` | 6.3, 7.0, 6.5 |

A body that reads tables is refused. It would be a correlated subquery in each caller, with rights of its own to settle.

## Checks

The catalog cannot evaluate a condition. So an operation that brings rows carries a digest of the constraints that they passed, and the
catalog refuses any other. That one rule settles a writer that overlaps `ADD CONSTRAINT`, and refuses any path that was forgotten.
In the other order, `ADD` has read the rows that fail, and conflicts like any reader.

Testing rows in every writer would have meant the loader, the workers' rewrites and `PUBLISH`. One query of the new files serves them
all. That could not serve `INSERT ... VALUES`, whose rows are held back without a file, so an `INSERT` uses the policies' test in its plan.

| Seconds, three runs | No check | `n >= 0` | `n % 7 < 7` |
|---|---|---|---|
| 2,000 single `INSERT`s in a transaction | 0.74, 0.75, 0.69 | 1.43, 0.86, 0.85 | 0.94, 0.88, 0.88 |
| `COPY` of 500,000 rows | 0.37, 0.20, 0.26 | 0.34, 0.21, 0.20 | 0.35, 0.23, 0.23 |

## Drops

A plain `DROP` now stops at tied views, also those that the user cannot see. Dropping a column still does not, so that fewer
programs of 0.4.0 have to change.

## With dbt

dbt 1.11.7 built a project of 19 nodes, as a role and with lending views: two functions, a hook that makes another, contracts with
checks, a materialized view with an index, both kinds of incremental model, a snapshot, a seed, tests and grants. It did so anew, again,
and with `--full-refresh`. A price of 0 failed its model. No registry in reach has the adapter, so it came from its public source, and
the tests send its statements instead.
