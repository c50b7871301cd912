# The SQL kernel: DuckDB, behind our own catalog

## The problem

Analysts need a whole SQL dialect, with subqueries, windows, time zones and exact decimals, and every answer must be
right. What sets Varve apart lies elsewhere: versions, placement, the ledger, caches. So the question was which parts of
an engine to borrow, and how to keep a single-process engine from seeing what a shared service must hide.

## Why DuckDB

These figures come from the feasibility trial before the project; they were not measured again here.

- DuckDB 1.4.3 can be driven below its API. A plan can be optimised, cut and serialised (310-530 µs for a star join),
  and a worker makes it runnable in 40 µs. `AT (...)` reaches a custom catalog. With one thread configured, each caller
  runs its own query, so our scheduler stays in charge.
- It is light enough for 512 workers: an idle process opened in 21 ms, and 512 took 2.4 GB together.
- It was the fastest peer on the dashboards: 86-94 queries/s on its own storage against ClickHouse's 47, and on Parquet
  18-19 against ClickHouse's 10-11 and Trino's 4-5 (12 cores; the peer was DuckDB 1.5.1).
- Its operators are not the ceiling. One thread grouped 28-51 million rows/s from Parquet, 110-200 from decoded columns,
  and 510-2,000 in a fused loop. So DuckDB defines what SQL means, and faster kernels can go underneath its plans.

No other engine was embedded for comparison, and writing our own binder was never tried. The price is that we use
internal headers, so the version is pinned: 1.4.3 was the newest with both a built library and its headers at hand.

## Decisions

**Plan every execution afresh, with parameters as constants.** The optimiser bakes statistics into a plan: in the trial,
a plan run on files outside them gave 0 for 1,499. Every load changes the statistics, and constants are what prunes.
Planning costs 0.4-0.7 ms for a dashboard query (measured; the table is in [docs/sql.md](../docs/sql.md)). A profile of
that benchmark was flat: binding 21%, optimising 21%, running the empty plan 21%, splitting 11%, parsing 7%. No tuning
here will bring a whole repeated query under 1 ms; it has to be answered before it is planned.

**The catalog keeps nothing.** Its entries are made for one statement, from that statement's snapshot, and go with it.
The alternative, mirroring tables into DuckDB's catalog, needs one copy for each version that anyone reads.

**A pool of connections.** I expected a new connection to be a large part of planning. It is not (measured, alternating
on a busy host): planning one table took 462 and 473 µs without the pool and 441 with it, and `SELECT 1` 34 and 53 against
31. The pool stays for that 5%, but it is why `setseed` is denied: the generator belongs to the connection. The time zone
and the clock are written straight into the connection, with no `SET`.

**Disarm functions instead of inspecting queries.** The trial showed that `enable_external_access = false` does not
keep users from table files. A check of the syntax tree would miss what macros, views and `query()` expand to, and a check
of the bound plan comes too late, because `read_csv` opens its file while it binds. So at start-up the bind callback of
every table function outside an allow-list is replaced by a refusal. External access is off as well.

**Our own parser for everything but queries and column lists.** DuckDB's lacks warehouses, cursors and PostgreSQL's
`SET`. Worse, its transformer reads `CREATE TABLE ... WITH (...)` and drops the options. Ours reads DuckDB's tokens, so
the two cannot disagree on where a string or a statement ends.

**INSERT is bound by DuckDB and then cut off.** Its binder matches and casts the columns; we put a projection in the
place of the insertion. Rewriting it as a `SELECT` with casts would differ: `VALUES` would first unify each column's types.

**Only integers get bounds in the optimiser's statistics.** Order keys forget the sign of zero and cut strings, and the
optimiser removes filters and overflow checks on the strength of what it is told. Pruning uses the bounds of all types.

**Parameter types by binding again.** DuckDB puts off binding until it has values, but PostgreSQL's clients ask for types
first. Binding NULLs would not do: a function of a NULL constant is folded before its type is worked out. So we bind with
typed placeholders, then with guesses for what stays open, then with sample values for functions that need a constant, at
most 32 times. Execution repeats that inference to keep the promise, for about 100 µs (measured).

## Traps met

| Trap | How it showed | Remedy |
|---|---|---|
| `x IS DISTINCT FROM 7 OR x = 5` is pushed down as a filter that ignores NULLs when it judges statistics | 60 rows for 70 on a cluster. Plain DuckDB gives 0 for 1 on the values 7 and NULL | The scan rewrites it first. Tests now compare with DuckDB's optimiser off, since the oracle shared the bug |
| `TRY(x + 1)` writes its NULLs into a mask shared with `x`, and functions that can fail run over whole dictionaries | See [differential-testing.md](differential-testing.md) | `sql/expression_repairs.h` |
| The parser copies a `WITH` list once for each of its queries, and again at each level of nesting | 3,000 short queries, 109 KB of text, took a coordinator past 25 GB. A limit on bytes and depth was no limit | Count tokens as often as they will be copied, and refuse past 2 million |
| An expression 900 levels deep takes 6-7 s to plan, in plain DuckDB too, and notices a cancel only between steps | A 4 s timeout took effect after 6-8 s | None; it is documented |
| Built-in views are bound when the catalog is first listed | Every unknown table gave "duckdb_logs is not allowed", from the search for a similar name | List them once before disarming |
| Inlining a CTE copies its plan by serialising it | Read in the source: the copy would lose its table and statistics | The copy finds the table again on its connection |
| A cast on the column stops filter pushdown | `price < 0.251` on cents scanned 10 files of 10, as `sold_at > now()` would | Prune through such casts with widened bounds |
| `x = ANY($1)` is a join with a subquery | 10 files of 10, and no type for `$1` | Bind it as an `IN` list; infer the type from `x = $1` |
| `PIVOT` without a list expands to `CREATE TYPE` statements | | Run their queries first, and keep the types with the statement |
| `LogicalType::IsComplete` is false for every decimal | Tables refused `DECIMAL(12,2)` | Our own check |
| The lexer stops at an unfinished string without an error | Read in the source: the rest of the text would vanish | Append a token and require that it arrives |
| `TimeZone` follows the host, and starting a query clears an earlier interrupt | | Fix UTC in the configuration; check for a cancel after starting |
