# The caveats of the manual

The manual allowed some losses, wrong answers and leaks in passing, while the README said that no known issue had any. Each such caveat that holds on
defaults now has one of three verdicts: PostgreSQL does the same, no fix exists, or it is an open bug. The last four rows fit none of those,
and say why they stay.

*Run* means that it was tried on 0.6.0 and on PostgreSQL 18.6, and *test* that tests/differential/test_caveats.py does so. The others rest on reading.

| Caveat | Verdict | By |
|---|---|---|
| A bare `numeric` and wide products round at 20 places | Open bug [7370](bugs/7370-a-bare-numeric-is-rounded.md) | Test |
| A materialized view keeps no rows | Open bug [7371](bugs/7371-a-materialized-view-keeps-no-rows.md) | Test |
| A schema's maker reads others' tables there | Open bug [7372](bugs/7372-a-schemas-maker-reads-others-tables.md) | Test |
| Keys are not enforced | Open bug [7373](bugs/7373-keys-are-not-enforced.md) | Test |
| A grant works without `USAGE` | Open bug [7374](bugs/7374-a-grant-needs-no-usage.md) | Test |
| A request ID that is used again skips the rows of a refilled source | Open bug [7375](bugs/7375-a-request-id-hides-a-refilled-source.md) | Run on Varve |
| `ONLY_NEW` loads a table's own export | Open bug [7376](bugs/7376-only-new-loads-a-tables-own-export.md) | Run on Varve |
| `FORMAT csv` joins the rows between two stray quotes | As PostgreSQL | Test |
| A policy that computes a schema's name trusts whoever makes it | As PostgreSQL | Test |
| A cursor runs on after a revocation | As PostgreSQL | Test |
| pgbouncer passes a `SET` to the next client, also a request ID | No fix: a server cannot tell the pool's clients apart | test_pgbouncer.py shows it on Varve |
| Timing tells a bound user how many rows are hidden | As PostgreSQL, which shows her the count in `pg_class` | Run on PostgreSQL |
| Erased values stay in the log, in samples and in kept results for a while | As PostgreSQL, whose log had one after `VACUUM FULL` and `CHECKPOINT`. A worker's disk was freed within 2 s | Run on PostgreSQL; the disk on Varve |
| A table that is dropped and made again has no policy | As PostgreSQL, under default privileges | Run on PostgreSQL |
| A JSON `null` loads as NULL, and binary `COPY` drops nanoseconds | As PostgreSQL's `json_to_record` and `timestamp` | Run on PostgreSQL |
| The folder `k=NULL` loads as NULL | No fix: other writers use that name for both. Varve's own export keeps the two apart | Run on Varve |
| Past 1,000 savepoints, a rollback might reach another | Not so: it reaches the right one, or gets `3B001` | Run on Varve |
| A request ID that is used again skips an equal write, or stays on a pooled connection | No fix: [a true repeat looks the same](conflicts-of-a-publication.md#repeats-that-the-manual-allows) | Reading |
| Reads by time and take-overs rest on clocks; 0.2.0's replicas have no lease | No fix: [no stamp can be right](times-in-doubt.md), and a released program cannot change | Reading |
| An old `GRANT ALL` stays `ADMIN`; the first releases' loads and clones are not known | No fix: those releases did not record the difference | Reading |
| Write skew, `UPDATE ... FROM` with several matches, a driver's divided batch, a file loaded twice, a rebuild by a query, an export that `ROLLBACK` leaves, deleted rows in files, `42501` that shows a name, a right to read files, one disk under `varve up` | As PostgreSQL, at `REPEATABLE READ` | Reading |
| A column that a file lacks gets its default | No value is lost. PostgreSQL does so for a column that `COPY` does not list | Reading |
| The query history keeps constants, and loses a crashed coordinator's last 10 s | Unlike PostgreSQL, which keeps none by default. Only its user, administrators and the store's readers see a statement, and no promise covers those 10 s | Reading |
| `READ COMMITTED` stays at one version after its first write, even to a temporary table | Unlike PostgreSQL, but no default, and guarantee 2 says so | Run on Varve |
| `RELOAD`, `FORGET_DELETED`, `VACUUM ... RETAIN`, `RESTORE`, a deleted seal | No default: each does what it is asked to | Reading |
