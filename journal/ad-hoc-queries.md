# What the portals' ad hoc queries spend, and some analysts' queries

## The problem

A hundredth of the portals' queries are ad hoc, and took 19 to 40% of their CPU. The goal was half of that. It was met for nested
aggregates and for quantiles of many groups, and **missed overall**. The plain ones are scans that were already fused, and whose
largest part is gathering columns from memory.

Figures are milliseconds of the workers' CPU, measured as in [the entry on leaders](leaders-first.md#results). Differences under
20% are within the noise.

## Each change

| Change | Queries | Before | After |
|---|---|--:|--:|
| Runs of rows are folded before a shuffle. A group's first distinct value stays out of the hash table. 16-byte values are numbered in a flat table. These were measured together | Baskets for each customer | 343, 453, 270 | 167, 201, 144 |
| | Distinct customers of many groups | 110, 116 | 98, 90 |
| A quantile's values become doubles only at the end, and merged lists stay packed | A median of few groups | 160 | 107 |
| | A median by brand and promotion | 312 | 127 |
| A broadcast semi join drops the key filter that repeats it | Baskets that have a product | | About 15% less |
| All of the above | 30 ad hoc queries of the tools' portal, at 100 million lines, in separate runs | 3,945 | 3,134 |
| The partners of a composite key, such as a currency and a day, are remembered | Hashing them was 55% of such queries | | Not measured |
| A filtered look-up lowers the estimates of the joins above it | A brand's headline in the marketplace | 14.6, 12.2 | 7.9, 8.4 |

- **Folding.** An aggregate with few rows in a group shuffles its rows, since a hash table would spare nothing. But a basket's
  lines are neighbours. Comparing each row with the last needs no table, and gives up by itself where there are no runs.
- **Estimates.** A kept plan is optimised without its constants. It took a brand for far more listings than it has, and shuffled a few
  hundred groups.

## Long texts

Four million URLs:

| Query | Before | After |
|---|--:|--:|
| Groups by `regexp_replace` for the host, in DuckDB's and PostgreSQL's dialect | 7,078 and 6,557 | 1,089 and 988 |
| Groups by `substring` with that pattern | 2,310 | 223 |
| `avg(length(url))` | 223 | 131 |
| The commonest URLs, by lists of leaders | 1,574 | 615 |

The kernel knows only anchored patterns of literals and runs of a class. It tries the one match in which each piece takes all
that it can. If that succeeds, both RE2 and PostgreSQL prefer it too. Every other row goes to the real function, so the kernel
never has to prove that there is no match. `LIKE` was left as it is.

## TPC-DS at scale 2

| Query | Before | After | Why |
|---|--:|--:|---|
| 4, 11, 74 | 574, 351, 220 | 356, 222, 162 | Groups by looked-up columns are summed before the shuffle. Their plain rows were sent, with the customers' texts |
| 47 | 1,340 | 710 | Not examined by itself |
| 70 | About 500 | 193 | The facts now drive the scan. Every worker read them all as a join's side |
| 65 | 250 | 250 | It has 318,000 groups, and its repeated subquery shuffles them twice |
| 89 | 26 | 37 | Worse: it is now summed first too, but that hardly shrinks its rows |

Query 67 still spends 7 s in DuckDB's rollup. Query 78 gathers a million groups, which stay under the 32 MB at which a statement
starts again.

## What is left

With 750 MB for each worker and 100 million lines, unpacking takes under 1% of the marketplace's CPU, and reads from disk 1 to 2%.
Without derived files, its largest part is the sieve of `listing_id` for a brand or a vertical, with 17%. A Bloom filter in registers
might spare a third of that, and a copy that is sorted by brand spares all of it.
