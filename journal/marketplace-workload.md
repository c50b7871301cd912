# A second portal, written apart from the engine

The speed work was measured on the retail portal, so its gains might belong to that workload alone.
`python -m bench marketplace` tests that: an online marketplace, written afterwards, which runs on defaults.

## How it was written

Its author read the project's goals, the prose that describes the retail portal, and `bench/harness`. Of `bench/retail` the author
read the runner, loader, traffic, report, oracle and writes, and the imports and `Query` type of `users.py`. Those show some of
retail's column names and its writes, but none of its queries. The author did not read `src/`, the journal, the docs, or retail's
shapes, styles, data and set-up, but knew from the names of three pages that derived files, summaries and sort orders exist.

No plan, latency or rate was looked at; the trials' output did show how many answers came. The schema, queries, users and writes
are the first draft, and nothing in them changed after the first trial.

## What it is

- 100 million order items of 34 columns over two years, in order of arrival with 3% late, and eight dimensions.
  1% of the sellers have 20% of the items.
- 9,000 unevenly busy users see a seller, brand, warehouse, country, vertical or everything.
- There are 22 shapes, each in four tools' styles. 1% of queries are ad hoc.
- 500 rows arrive every 2 s. An `UPDATE` or `DELETE` corrects a recent day every 20 s, and a dimension row changes every 30 s.

Few texts repeat: 1% of the first 10,000 queries, 6% of 100,000 and 13% of 500,000. That is far below the limit of a half, and was
left as it came out. No query reads a past version, and no correction is a `MERGE`.

The code that both portals use moved to `bench/harness/portal`.

## Trials

They were for correctness only, at 2 million rows, for 61 s with every kind of write. With this build and with 0.2.0, 660 answers of
all 22 shapes agreed with plain DuckDB, and no query failed.
