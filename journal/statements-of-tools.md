# Statements that tools send in passing

dbt, Ibis and BI tools stopped at statements that do not bear on their answers, such as `ANALYZE`, or read empty
catalogs. With 0.2.0, 31 of a dbt project's 46 nodes were as in PostgreSQL. The rule for each statement: take it only if
it then means what it says, or if the manual says plainly what it does not.

| Statement | Chosen | Rejected |
|---|---|---|
| Keys and indexes | Stored with the table's options and shown. DuckDB's binder never hears of them, so no plan can trust one | Dropping them unread: Metabase and Power BI draw joins from them |
| `CHECK`, `ON DELETE CASCADE`, `ON CONFLICT` | Refused | Each would need enforcing |
| `GRANT INSERT` | A bit beside the level | Reading it as `WRITE` lets the user delete. Taking only the full list fails with dbt, which sends one privilege at a time |
| `ALTER DEFAULT PRIVILEGES` | Refused | A grant on the schema would also open today's tables |
| `DEFAULT now()` | A short list of clock expressions, which the coordinator evaluates for `COPY` | Any expression: the loader has no session, so no zone or clock of the transaction |
| `ON COMMIT` | An option of the table, so savepoints and renames need nothing more | A list in the session |
| `pg_depend` | Lists the sources of [tied views](tied-views.md) | Listing those of every view: by its source, dbt would forget the views of a table that it renamed and dropped, though they follow the name and live on |

dbt revokes only grants whose grantor is its own user, and we store no grantor. So whoever may revoke a grant is shown
as its grantor.

## What the comparison found

Catalog queries had been tested by whether they ran. Comparing their rows with PostgreSQL's found bugs 660 and 661 at
the first try. `indkey` was first sent as plain text, which SQLAlchemy reads; psqlODBC crashed on it.

## Results

Beside PostgreSQL 18, on 400,000 sales: dbt 45 of 46 nodes, as a user who is no administrator (a materialized view is
refused); Cube 19 of 19; Ibis 19 of 19; Superset 32 of 33 (its cost estimate is empty, since `EXPLAIN` has no costs).

dbt's PostgreSQL adapter is not on conda-forge and came from its public source, so CI runs Cube instead. Grafana is not
on conda-forge either. It, Metabase, DBeaver and Npgsql were not run.

Later `EXPLAIN` got a cost: the rows of the files to read, at PostgreSQL's 0.01 each. `DROP COLUMN ... CASCADE` binds the
table's views before and after, and drops those that it broke, since a view lists all its source's columns and not the
used ones. dbt itself was not run again, as no registry in reach has its adapter. `tests/dialect/cases/dbt.sql` has
statements like its own, sent by a user who is no administrator.
