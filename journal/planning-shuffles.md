# Planning shuffles

## Problem

Joins of two large inputs, large groupings, windows, sorts and correlated subqueries all gathered their input on one
coordinator thread. Choosing between a broadcast and a shuffle needs sizes, and DuckDB's estimates are poor where it
matters: at scale 1 it expects 98,855 groups for TPC-H Q5, which has 5, and 5 million for Q9, which has 175.

## Decision

**Plan while running.** The walk over the logical plan starts a stage wherever rows must move, waits for its size, and goes
on. There is no stage graph to re-optimise, and `EXPLAIN` is the same walk with estimates in place of sizes. The
alternative, a whole graph up front with a fallback plan for each wrong guess, was not built. The price is that
independent stages run one after the other.

**Broadcast is a way of reading.** A join's first side is always shuffled by its keys. If it turns out small, the next
stage reads all of it; if not, the work was needed anyway.

**The plan computes the route.** Its last column is a hash of DuckDB's own hash of the keys, so -0.0, NaN, intervals and
collations meet exactly where DuckDB's tables would find them equal. A sort uses the same column, with a binary search
over sampled sort keys as a `CASE`. The runtime knows neither.

**Key filters are built by each worker**, from the key column of the finished side. A Bloom filter merged on the
coordinator would have cost a stage and, for Q3's 1.5 million keys, megabytes in every plan; it was not built. The filter
is a bitmap over the keys, folded to 24 bits a key or more: exact for dense keys, and sequential for a sorted table. At
scale 10, Q3 shuffles 302,114 rows of `lineitem`'s 60 million.

**A correlated join becomes a plain one** over its stored outer query, and a `UNION ALL` becomes one fragment for each
branch with all the operators above it, so neither needs anything from the runtime.

## Wrong guesses

- **The first version cut the dashboards from 360 to 143 queries a second**, with every answer right. `GROUP BY
  product_id, product_name` took the key from `sales` and the name from `products`, multiplied them to 6 million groups,
  and shuffled. A join key now counts as a column of the smaller table. And any column in `cluster_by` passed for
  clustered, so each query first fetched `stores` to prune by a second key that every file spans. Now the catalog is
  asked how many files span the column's middle. A test holds such shapes to one fused fragment.
- **Kept indexes do not make a large side free.** With every look-up table of up to 4 million rows left to each worker,
  Q9's first stage took 6.0 s of worker time on 8 workers: each ran the `LIKE` over 2 million parts again. A filtered
  side is now repeated only beside a scan that is much larger than all its copies.
- **"A function of a date makes few groups"** was applied to the whole expression, so `count(DISTINCT (customer_id,
  sale_date))` gathered 350-900 MB. It now limits only the date's part.
- **A partial aggregate is not always worth it.** By 10 million customers it turned 58 million rows into 50 million, for
  two thirds of the query's CPU.

## Not done

- A correlated subquery that only has equalities still joins the outer query's distinct keys, although the key filter has
  done that job. Q4, Q17, Q21 and Q22 pay one or two stages for it.
- The catalog's distinct count for a column whose files overlap is that of its richest file, so it is too low for wide
  foreign keys. Join order is still DuckDB's, from those counts.
- A key filter runs above the scan, so the other columns are widened for rows that it then drops: 6% of the workers' CPU
  in a profile of eight join queries.
- Sets for `count(DISTINCT)` were at first united on the coordinator for up to 150,000 groups. TPC-H Q16 spent 293 ms
  there, and took 2.4 times DuckDB's time on Parquet; the 22 queries took 4,944 ms against 6,726 on Parquet and 4,712 on
  DuckDB's own storage. With a limit of 10,000 groups it spends 33 ms there and takes 1.3 times. No other limit was tried.
- A top-N with a selective condition scans every file, instead of trying the newest first.
