# Exports, what tools send, and S3 as it is commonly run

Nothing here was chosen by speed; no export was timed.

## Export

- **Through the coordinator.** Workers already write table files for `INSERT ... SELECT`, exactly once because only files
  named in accepted batches are committed. An export has no commit: a stolen or repeated batch would leave a second copy in a
  folder that other programs read whole. Workers would have to write under hidden names, and the coordinator copy the accepted
  ones into place. That is the next step for large exports. Today the coordinator's link is the limit.
- **The table files' encoder** is reused, so an export inherits its exactness (negative zero, text for types that Parquet
  lacks). The one place where that was wrong for users: `sum` of integers is a `HUGEINT`, which would have arrived as a string.
  Always `DECIMAL(38,0)` would refuse the 39-digit values of a table. So it tries the decimal, and starts over with text.
- **Nothing is replaced.** Overwriting a folder needs deletes, and old parts beside new ones double rows silently. Listing
  alone lets two exports interleave, so a conditional PUT of `_STARTED` decides. Two exports to one new *file* can still both
  succeed; the object is then one of them, whole.
- **A single file must end with `.csv` or `.parquet`.** A CSV has bytes of the user's choice, and an allowed folder may hold a
  backup; with a free name, a user could add a slot to its log.
- **Parquet to `STDOUT` is staged on disk.** The protocol layer sums what `Encode` returns into the command tag, and DuckDB's
  writer wants a file. It also means that a failed export sends no bytes.
- The destination and `WITH HOLD` are read again from the statement's text (`sql/parse/clauses.h`). Fields in
  `sql/statement.h` would be plainer; that header rebuilds most of the tree.

## Tools

- `x = ANY(array)` is a subquery to DuckDB, which an outer join's condition cannot hold. In catalog queries it becomes
  `list_contains`, only under `AND` and `OR`, where its false for a NULL element changes nothing.
- `to_char` and its kin become `strftime` and `strptime` when bound, so workers need no new function. `YY` is not read:
  `strptime` takes 69 for 1969, and PostgreSQL for 2069.
- PostgreSQL materialises a cursor `WITH HOLD` at commit. Ours owns its snapshot and pin, so it simply goes on.
- Not built: encodings other than UTF-8; idle connections in `pg_stat_activity`.
- Not run: dbt (no registry within reach has `dbt-postgres`) and pgbouncer (Debian 12 has 1.18, from before
  `track_extra_parameters`).
- Running psqlODBC for real found what reading had not: `SQLForeignKeys` takes `generate_series` in a select list for rows.

## S3

- `Content-MD5` on every PUT would hash each body twice for the few buckets with Object Lock. The first refusal switches it on.
- `ExpiredToken` is retried for 3 s, not the usual 30: keys are reread each second, and a worker whose keys stay bad should
  fail soon, so that another does its work.
- A role's service has no default address, so no node ever probes one.
