# Numbers that went through doubles, and rewrites of random()

## How they were found

Eight faults were known, and had been left as DuckDB has them. Fresh inputs of the same kinds then found more:

| Probe | Found |
|---|---|
| Some 65 templates of time arithmetic, on boundary values in two zones, against PostgreSQL | Only differences of dialect, now in the manual |
| About 11,000 filters, groups and joins on casts and functions of 23 columns with extreme values, optimiser on against off | One: statistics passed through a cast to `TIMETZ` |
| 1,800 `RANGE` frames on keys at their types' ends, against PostgreSQL | Overflow of the bound; `REAL` keys rounded it |
| About 200 expressions written by hand, and judged by reasoning | All the rest |

The generated queries had missed the worst two because they never write them: a number in quotes (`price = '1.54'` was true
of 1.5) and `random()` (a sample of an empty `EXCEPT` had 263 rows). An oracle sees only what its generator can say.

## Choices

- **`ceil` and `floor`** keep the type only of integers that a double may not hold. For `INTEGER` the double is exact, as in
  PostgreSQL, and changing it would make products overflow for no gain.
- **`UHUGEINT` beside a signed integer** is compared as `BIGNUM`, which is exact, and computed as `HUGEINT`, which is exact
  or `22003`. An implicit cast to `HUGEINT` everywhere is shorter, but `median` would then fail on the upper half.
- **JSON** keeps a number of over 15 digits as text, as it did long integers. Any other has the value of its double's
  shortest text, and casts read that. Keeping all numbers as text would change `json_contains` and how `1.10` prints.
- **`printf`** gets a decimal through a formatter of its own, since fmt's header is included by nearly all of DuckDB.
- **A decimal to a float** is one division where both operands are exact. Otherwise it is divided in 64 bits of precision,
  and parsed from text only if that lands beside a rounding boundary. Not timed.
- **A median of decimals** keeps its scale, and its halves go down as before. Rounding them away from zero is no more
  right, and would change about half of all medians of an even count.
- **A volatile condition** stays where it was written, and the others still move below it. A join on one is now a product.
- **The comparison with plain DuckDB** excused any difference that the patched one shares. They were 25 of 3,600 queries
  once, and 5 of 1,500 now; over 1% fails a run.

## Left

Some functions give a `DOUBLE` where PostgreSQL gives `numeric`, and a decimal is compared with a `REAL` as a `REAL`. Their
types say so, and the manual lists them. Text beside a number is compared at 18 places. A random operand of `CASE` is
passed to a lambda, which has no subqueries, so such a `CASE` with one is refused.
