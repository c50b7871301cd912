# Oracles that do not share DuckDB's faults

220,000 queries had agreed with plain DuckDB while `date_trunc('month', d) <= DATE '2025-03-01'` counted 1 April: both
engines made the mistake. [The manual](../docs/inside/testing.md#checking-answers) says how the new checks run.

## What each oracle sees

Each was run alone on 0.1.0. That has no `optimizer` setting, so the second row is from a build with the setting and
without the patches to the planner.

| Oracle | Queries | Wrong answers | Errors |
|---|---|---|---|
| PostgreSQL | 2,000, of all families | 66, in all eight that it judges | 26, and in another seed an `ASOF RIGHT JOIN` killed the coordinator |
| Optimiser off | 2,000: dates, conditions, joins, subqueries, ASOF | 12 | 27 |
| Partition rule | 2,000 of all families, and 5,600 of dates and conditions | 0 | 6 |

I expected the partition rule to find the date rewrites, and it found none. A wrong constant is wrong for `p`, `NOT p` and
`p IS NULL` alike, and the one rewrite that breaks the rule needs a row exactly on the next period's start. The rule did
find a fault that the others missed (the third below), because only it asks `p IS NULL`. The optimiser-off oracle is the
only judge of nested and rare types. PostgreSQL finds by far the most, since most faults are in operators.

## Choices

- **A second generator for PostgreSQL**, rather than translating the first. That one is built on DuckDB's types, `TRY_CAST`
  and hashes, and keeps clear of correlation. The new one writes one text with two spellings where needed.
- **Small tables with few values**, some of them in narrow ranges, so that statistics decide conditions. Planner faults need
  ties and NULLs, not size. A query costs about 40 ms of CPU for all three oracles: the coordinator half, the workers a
  third, Python 3 ms and PostgreSQL 1 ms. The profile is flat. Only a fifth of the queries also check reuse, which
  doubles their cost.
- **A cluster for each seed.** With a shared one, a crash ended every seed and blamed the wrong query.
- **Differences from plain DuckDB** go to the patched DuckDB in the coordinator, on rows computed in place. Varve with the
  optimiser off would not do: it shares the scanner and the shuffles, which that comparison exists to test. The tables'
  expressions must therefore not depend on the time zone; two did at first. It settled 25 of 3,600 queries.
- **PostgreSQL under root** runs from a copy, since `nobody` cannot enter `/root`. I assumed that it finds its files relative
  to its program. Conda's build does not, and silently used the originals, so the copy's paths are rewritten. Zones are
  given to it as POSIX rules, which needs no zone files.

## What they found beyond the known cases

| Query | Cause | Seen by |
|---|---|---|
| `count(DISTINCT v)` over `UNION ALL` gave `XX000` | Ours: the bitmap took its range from the last branch's table | PostgreSQL |
| A condition on an all-NULL `BIT` column ran out of memory | Ours: the kernels tried it on the dictionary's empty placeholder | Optimiser off |
| `WHERE (x >= y) IS NULL` turned some `x` into NULL | `constant_or_null` wrote into a shared mask. It needs 64 joined rows, since fewer are copied | Partition rule |
| `ROLLUP (x, y)` after `x = y` never left `y` out | Equal keys were merged across grouping sets | PostgreSQL |
| `round(sum(p)) UNION ALL SELECT 2.75` gave 3 | The common decimal gave up its scale. It now gives up range, which is an error and not silent | PostgreSQL |
| `1 BETWEEN 2 AND NULL` was NULL for a subquery's 1 | Statistics | PostgreSQL |
| `ASOF RIGHT JOIN` lost values of unmatched rows | A chunk was not reset; the model tests of ASOF found it too | PostgreSQL |
| `'-0.4'::UINTEGER` and -2^127 as `HUGEINT` were refused | Range checks | PostgreSQL |

Four of these came from one run of 72,000 queries, directly after 21,000 had found nothing.

A correlated subquery ran once for 0.0 and -0.0 together. Running it for each outer row, as for lists, would cost every
subquery on a float its plan. So that happens only if the float is used outside a comparison.

## The -0.0 of seed 2052

It was the oracle's. Once the earlier tables had passed 16 MiB, plain DuckDB checkpointed and compressed its tables in
memory, and its run-length encoding compares doubles with `==`: 1,329 of 16,970 zeros took a neighbour's sign. A DuckDB
with only that table never checkpointed, which is why it agreed with Varve. The oracle's tables are now uncompressed.

## The timeout of seed 1130

`EXISTS (SELECT 1 FROM (SELECT ...) WHERE TRY_CAST(outer AS INT) = inner)` was a cross product of 2.4 billion pairs in both
engines. A condition that can fail is not pushed through a projection, and decorrelation puts the product under one. Why
Varve's product was 30 times slower than DuckDB's no longer matters: a condition on both sides of a product now becomes its
join. It goes no deeper, so it meets no row that an inner filter hides. The replay takes 9 s with its loading, and took over 120.

## Seed 6025, query 34: PostgreSQL was wrong

A correlated count over a CTE gave 0 where PostgreSQL 18.6 gave 1, and I suspected our decorrelation. But PostgreSQL agrees
with Varve when asked for each outer row alone, or with the CTE `MATERIALIZED`. Its plan shows why: a subquery that reads an
outer column and filters an inlined `UNION` becomes an InitPlan that runs once for eight outer rows. The generator is
unchanged, so that replay still reports a difference.

## Seed 6024, query 1033

`XX000`, and DuckDB's. An `IN` list of five or more constants becomes a mark join, and the filter above it hides the mark by a
map of positions. The next pass removes needless joins with a subquery's outer rows, which left the map too long. It now
renews the maps above such a join. Clearing them would be shorter, but would show the mark to operators that read by position.

## Not covered

Writes, dates before year 100, zones' history, collations, nested types against PostgreSQL, and outer columns under
`RIGHT` and `FULL` joins. About a fifth of the agreements are on empty results.

## The long runs

212,000 queries from seed 1000, before the speed work, gave no finding. New seeds after it found one within 64,000, which was
DuckDB's and old: a constant array counted as greater than its equal, so `a = x AND a >= x` was folded to false. A clean run of
that size does not show that nothing is left.

After that fix, 212,000 more from seed 4000 gave no finding.

## Two findings where the judge was at fault

- Seed 6006, query 3373: 12 against PostgreSQL's 6. The `LATERAL` beside it was the first suspect, and had no part. PostgreSQL
  18.6 gives NULL for `last_value(k) OVER (ORDER BY k ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING EXCLUDE TIES)` on the second 2 of
  1, 2, 2, 3, while its own `array_agg` over that frame is `{1}`. `first_value` and `nth_value` do likewise in a following frame.
  Where the frame misses the current row, it is now asked for `EXCLUDE GROUP`, which means the same; no query is left out.
- Seed 7033, query 461: `regr_count` of no rows is 0, as Varve said; plain DuckDB loses that in a correlated subquery. The patched
  DuckDB could not say so, because its tables were CTEs, which decorrelation takes for correlated and refuses under a `FULL JOIN`.
  They are now subqueries. Excusing a refusal instead would have let any wrong answer to such a query pass. Users still meet
  that refusal (0A000) with a CTE of their own.

## After the second round of speed work

| Run | Queries | Findings |
|---|--:|---|
| Oracles, from seed 6000 | 200,000 | Seven. Two were PostgreSQL's (above). A lone worker's `HAVING` left a row of NULLs where there were no groups; distinct `TINYINT`s gave `XX000`, three times; both were new. One `XX000` in decorrelation was old |
| Plain DuckDB, from seed 7000 | 33,600 | One, the harness's (above) |
| Oracles after those fixes, 26 seeds from 8000 | 104,000 | **Open:** seed 8033, query 156, gives `XX000` for an `ASOF` join over a `LEFT JOIN`; so did the earlier build. A small hand-made copy does not |
| Plain DuckDB likewise, 40 seeds from 9000 | 32,000 | **Open:** seed 9027, query 544, gives `42804`, since DuckDB's selecting `BETWEEN` has no case for fixed-size arrays |

The last two runs were stopped for lack of time. The tests of whole scans had groups in every query, which is how the first
fault passed them.

## With fewer excuses

Those two became bugs 68 and 75. The generators then stopped avoiding mended faults, called every deterministic function,
and put outer columns and subqueries into outer joins. Each `0A000` must be on a list, and each other excuse is printed
and capped.

| Run | Commit | Queries | Findings |
|---|---|--:|---|
| Oracles from seed 21001, plain DuckDB from 21101 | 3b53e02 | 48,000 | Bugs 212 and 217 |
| Oracles from 23001 | 8464bf5 | 176,000 | Bugs 227 and 235; one `0A000` for the list |
| Plain DuckDB from 23101 | 8464bf5 | 24,000 | None. The patches excused 129 |
| Oracles from 25001 | dcf9ab9 | 48,000 | None |
| Only functions, from 26001 | With the fix of 235 | 12,000 | None |
| Oracles, seeds 9100 to 9149 | Before the fix of 357 | 200,000 | Bug 357, twice |
| Oracles, seeds 9200 to 9219 | Before the fix of 372 | 80,000 | Bug 372 |
| Oracles, seeds 41001 to 41050 | 402ecab | 200,000 | None |
| Oracles, seeds 42001 to 42004 | b124beb | 16,000 | None |

The patched DuckDB is still the only judge of what its patches excuse. A sample of those was read, but not each traced to
its patch: most that show a cause have bit strings or the seconds of a zone's offset.
Against plain DuckDB, the generators must still avoid what crashes it.
