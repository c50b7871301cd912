# A repeat is never executed

## The problem

0.2.0 promised that the repeat of a committed request lives through its first try again: the same answers, errors and
temporary tables. That needs unbounded history, so it was approximated. Writes were acted out on a rewound snapshot, a
trace kept hashes of answers, and a lineage guessed which temporary tables already had a request's rows. 48 bug files cite
its tests. Five were open (261, 369, 447, 450, 462), two of them lost rows, and 447 came from the fix of another.

## The options

| Option | For | Against |
|---|---|---|
| Mend the cases | No program changes | Bugs 261 and 462 have no fix: no version holds the values, or two promises conflict |
| Refuse every used ID | Least code | Loads and single statements could no longer be repeated until they succeed |
| Forbid changes to temporary tables under an ID | No table is ever in doubt | Breaks first tries that work |
| **Skip the writes, and refuse what needs their effects** | Most repeats still succeed, and first tries are as before | Clients that read their own writes must learn one SQLSTATE |

Only the last was built.

## What it took

- **"Already committed" must be true.** A digest covers a whole request, but a repeat is stopped halfway. So a commit also
  records milestones, 8-byte hashes of the user and the writes so far: for its first 32 writes, and for up to 32 more
  places where it ran or described a query. A single statement records none. Those of
  writes that `ROLLBACK TO` took back are dropped, since those writes were not committed.
- **Older commits prove less.** 0.2.0's row counts happen to be keyed by the same hash, and its digest covers a query
  after the last write. Earlier releases recorded no user, so their stopped repeats always get `22023`.
- **The ID outlives `25V01`.** Using it up looked natural. But a loop that tries again after any error, or a client that
  recovers by `ROLLBACK TO`, would then write without an ID.
- **`25V01` is not in class 40 or 55,** which psycopg turns into the `OperationalError` that retry loops catch.

## A wrong guess

I first meant to close the connection only at a statement that changes a temporary table. But the repeat of
`INSERT INTO t FROM s; SELECT ...; DELETE FROM s` is stopped at its query, with the rows still in `s`, and the next request
would move them again. So a commit records whether it changed a temporary table. That also covers a session that lacks
`s`, and a view that is temporary only because of what it reads.

## What it costs

- A job that reuses an ID for other rows is told `25V01` if its writes up to a query are the same. At first a change to a
  temporary table stopped it too, before any row had been compared (bug 680).
- A client that chooses its writes by a query or an error, as pandas does when it creates a table, gets `22023`. One that
  reads a table before its first write, and then drops it, gets `42P01`.
- Skipped writes count 0 rows.

## The session's parts

With the acting out gone, `Session` was split. `RequestGuard` decides without I/O, and is tested against a model that
keeps in plain text what the guard knows by hashes. `SessionTransaction` has all that ends with a transaction, so a
destructor replaces a list of resets. `SessionState` gives snapshots and contexts, and `WriteRunner` stages, retries
and commits. A query by itself no longer copies its context, nor allocates a trace at each Sync. That gain was not timed.
