# A pg_catalog that drivers can query

**Problem.** Drivers and psql find tables and types with queries that they build themselves, for PostgreSQL. DuckDB has
views of the same names, but with its own type OIDs, few of the tables that `\d` joins, no `regclass`, and privilege
functions that always say yes. Worse, some of those queries run and mean something else: `~` must match the whole text,
and `LIKE` has no escape character, so JDBC's pattern `store\_list` finds nothing.

Only the chosen design was built. The others were rejected on the reasons given, not on measurements.

## Views over six listings

C++ lists schemas, relations, columns, types, roles and settings from the statement's snapshot, which has already dropped
what the user may not read. Everything else is SQL, bound once when the coordinator starts. Replies to known query texts
would break with each release of each driver. Lookups such as `format_type` are native functions and not macros with
subqueries: in a macro, an argument named `oid` is captured by the subquery's own table.

The listings are not filtered by the query's conditions, so their cost grows with the database. Whole psql runs, of which
22 ms is starting and connecting; medians of five on a busy shared 32-core machine:

| Tables, of 20 columns | `\dt` | `\d sales` | All of `information_schema.columns` |
|---|--:|--:|--:|
| Under 10 | 27 ms | 59 ms | 30 ms |
| 5,000 | 81 ms | 320 ms | 225 ms |

Eleven facts about each of the 46 types were compared with PostgreSQL 18's `pg_type`. One differs: `name` has no element type.

## Two dialects, chosen by the tables read

| Option | Against it |
|---|---|
| PostgreSQL's meaning everywhere | Users' queries would silently differ from DuckDB, which the differential tests take as the truth |
| A setting | Drivers would not set it, and they share a connection with the user's own queries |
| By whether a query reads only the catalogs (chosen) | Joining a table to a catalog query changes what `~` means. That is at least the documented dialect |

An ordinary statement pays for two searches of its text, when it is parsed; parsed queries are cached.

## regclass is a type

Rewriting `x::regclass` into a function call cannot tell whether the number or the name is wanted: psql compares it with
OIDs and also prints it, through subqueries. So it is an alias of `BIGINT` with casts to and from text. Two things had to
follow. The optimiser folds such a cast into a constant, so binding one marks the result as not reusable. And a worker
would cast it as a plain number, so expressions of these types stay on the coordinator.

A table has no ID until it commits, yet SQLAlchemy reflects by OID inside the transaction that created it. Such tables get
an OID from a hash of their name.

## What only the real clients showed

- psycopg2 writes bytes as `'\x00ff'::bytea`. DuckDB reads one byte and then the letters `ff`, so wrong bytes were stored
  without an error. That spelling is now rewritten before parsing.
- **A wrong guess:** that all rewriting could be done on the syntax tree. `::pg_catalog.text` does not parse, as `text` is a
  keyword, so the schema is blanked out in the text, keeping every offset.
- node `pg` shuts its side of the socket right after its goodbye. When we noticed the hang-up first we answered with an
  error, which crashed the program as an unhandled event. A client that has hung up is now sent none.
- asyncpg looks up an unknown array type with a query that uses `oid[]`. DuckDB's parser makes that `BIGINT[]`, which
  asyncpg then looked up, without end. So catalog queries send such arrays as `oid[]`. A real `oid` type would be cleaner,
  but needs every cast respelled and casts to every integer function.
