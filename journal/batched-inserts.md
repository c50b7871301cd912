# One file for a run of INSERT statements

**Problem.** `executemany`, a JDBC batch and pandas' `to_sql` send one `INSERT ... VALUES` for each row. Each wrote a file,
and staging each one checked the whole transaction again, so the time grew with the square of the rows.

psycopg's `executemany` of three-column rows in one transaction, with its commit. One run each, on a busy shared machine:

| Rows | A file for each statement | Rows held in the transaction |
|--:|--:|--:|
| 100 | 0.43 s | 0.06 s |
| 300 | 1.6 s | 0.10 s |
| 1,000 | 11.5 s, 1,000 files | 0.34 s, 1 file |
| 10,000 | Not run | 3.0 s, 1 file |

| Option | Why not |
|---|---|
| Tell users to use `COPY` or multi-row statements | The drivers' defaults would stay unusable |
| Merge the pipelined messages in the protocol | psycopg2 and node `pg` do not pipeline, and an error would no longer name its row |
| Make staging incremental, as it now is too | Alone, it removes the square but not a PUT and a file for each row |

Instead each statement is evaluated at once, and its rows wait in the transaction. Whatever could see them writes them
first, which is any other kind of statement, so nothing else needs to know of them. A NULL in a `NOT NULL` column forces
the write too, so that the error comes from the statement that caused it. `SAVEPOINT` writes them like any statement, so
`ROLLBACK TO` only has to forget them. Nothing is acknowledged as saved before the commit, which writes them first.

What remains is 0.3 ms for each statement.
