# Splitting a plan between workers and the coordinator

## Problem

Any `SELECT` must give the right answer, most of its work must happen on workers, and the ledger may hand a fragment's
row groups to any worker in any grouping, more than once.

## Decision

One walk over DuckDB's optimised logical plan gives each subplan a property: *in parts* (its rows are the union of its
results over the row groups of one scan) or *whole*. An operator either keeps the property, shrinks each part before
it (aggregate, `DISTINCT`, top-N, limit), or needs its input whole, which makes a fragment. An operator that the walk
does not know needs its input whole, so the default is slow and right. [planning-shuffles.md](planning-shuffles.md)
later added partitioning, and replaced the bounds below by observed sizes.

- **The gather keeps the bindings of the subplan that it replaces.** It is an extension operator. A table function was
  the first idea, but it has its own table index, so every expression above it would have had to be rewritten.
- **The scan that reads more drives**, whichever side DuckDB chose to build. Swapping sides reorders a join's columns,
  and DuckDB's projection maps are positional, so the walk repairs each map after it visits the child.
- **Small results travel with the plan.** With only "each worker computes the other side", `WHERE day > (SELECT
  max(day) - 7 FROM sales)` would send every row of `sales` to the coordinator; so would any scalar subquery, because
  DuckDB plans it with `first()`, which depends on order. The coordinator now computes such a side first. It does so only
  under a proven bound on rows, because there is no second plan to fall back on if an estimate is wrong.
- **Each expression with a call is serialised and read back on the coordinator** before it is allowed to move. Reading
  binds functions again, and a list of those for which that is safe would rot with every DuckDB release.
- **In a recursion the gather keeps its rows**, since DuckDB runs the recursive half once per round.

- **A few filtered rows go to the large dimension, not the other way round.** At first the larger scan always drove.
  "A store's top brands" then cost 300 ms of CPU on 12 workers against DuckDB's 127, because each worker hashed 100,000
  products to look up its share of one store's sales. Gathering both sides costs 105 ms. The price is a dependence on DuckDB's
  estimate: a filter on a very common value sends many rows to the coordinator. So the rule applies only to a scan with
  no join in it. (Measured with `bench/micro/exec_fragments.cpp` on an overloaded host.) The rule was removed
  once workers kept a dimension's index across queries: it then cost 10 ms a query and prevented reuse.

## What testing found

The comparison with plain DuckDB (about 160 queries; random groupings, a fifth of the batches thrown away, joins under
three settings) found no wrong answer from the splitter. It missed one that TPC-H Q6 found at once: 120,327,228.79
instead of 123,141,078.23. The scanner wrote a NULL into a mask that it shared with a Parquet dictionary, which shows
only from a row group's second vector on, and the test's files had 1,100 rows. They now have 2,300.

Plain DuckDB 1.4.3 was itself wrong once. With a NULL somewhere in `u`, `SELECT try(ln(u)), u * 2` gives NULL in *both*
columns where `u` is 0: `TRY` writes into its argument's mask. Varve runs the same code and has no guard against it.

A test of cancelling hung for ten minutes. It expected `(quick UNION ALL endless aggregate) LIMIT 1` to end early, but
DuckDB finishes an aggregate before it starts the pipeline that reads it.
