# Random tests and the retail run on defaults

The random tests of reuse and small tables ran only in the dialect `duckdb`, and a chosen layout only by hand.

## Tests

- tests/integration/reuse/test_random_as_in_postgres.py compares recurring dashboards with PostgreSQL. Its keys include
  `char(n)`, bare `numeric`, `jsonb` and times, and its readers have column grants and policies. It also demands that key
  sets, dropped joins, kept plans, kept results and kernels were used. 18 seeds of about 1,800 answers each agreed. Four
  more stopped at the SQLSTATE of a hidden column in a subquery, which is now among the [leads](leads-after-0.3.0.md).
- tests/integration/derived/test_random_chosen.py waits for a chosen order, copy and summary. Three seeds agreed, in about a
  minute each. With three recurring tiles, the choice took 6 s.
- A trap: the chooser takes every column to be of the average size. So a copy of five columns of fourteen was never chosen,
  and one of four was.

## The retail workload

30 million lines on defaults, with two workers on four shared cores and a closed loop of four clients. Each half had a
resize to three workers and back, and a killed worker. Between them, the cluster was stopped and started, and the writes went
on from where they were, since a second `bench.retail` would undo the sort (bug 2017). The program had only some of the fixes of 25a629d5.

| 610 s | Queries | Failed | Loads, corrections, changed dimensions | Computed anew | Crashes or fallbacks |
|---|---|---|---|---|---|
| From the load on | 79,497 | 0 | 407, 30, 20 | 2,100, all equal | 0 |
| After the restart | 161,367 | 0 | 406, 31, 20 | 2,100, all equal | 0 |

No derived file of the 21 was dropped or chosen after the restart. A closed loop causes no overload, so this does not
settle bug 2017.
