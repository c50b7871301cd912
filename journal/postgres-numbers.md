# Numbers in PostgreSQL's dialect

## The problem

Tools write `age / 10 * 10` and `round(amount / qty, 2)`. DuckDB divides in floats, so the first made 62 bands for 7, and
the second differed in 740 of 100,000 rows. PostgreSQL's `numeric` has a scale for each value. DuckDB's `DECIMAL` has
one for each type, and 38 digits.

## The type of a quotient

| Option | Verdict |
|---|---|
| A `DOUBLE`, with `round` and `floor` of a quotient rewritten | Not built. Sums, comparisons and subqueries would still differ |
| A new type with its scale in each value | Not built. Every function, kernel and file format would have to learn it |
| A scale chosen from the operands' types | Not built. All sums have 38 digits, so the types say nothing where it matters, and equal quotients of different types would be unequal |
| **`DECIMAL(38, 20)`, rounded where PostgreSQL rounds** | Chosen |

PostgreSQL gives a quotient 16 places from 1 to 9,999, 20 from 0.0001, and fewer for larger ones. With its rule, each
quotient from 0.0001 to 1e18 has the very same digits, and so have their sums and comparisons. Smaller ones are rounded
at the 20th place, and larger ones are refused. Rounding a small one once, straight to 20 places, differed in 1 of 5,000
rows from PostgreSQL's value so rounded; now it is rounded twice.

`avg` keeps DuckDB's sum and count and gets another finaliser. Rewriting it as `sum / count` would have drawn a volatile
argument twice, and cannot see types. `sum` stays DuckDB's, with a cast of the result. So kernels,
partial aggregates and reuse needed only one more name.

## Columns without a scale

Making all of them `DECIMAL(38, 20)` would take every computed amount of a dbt model out of the kernels, which hold 64
bits. So only those that tell nothing of their values get it: `numeric`, `0.0`, `n::numeric`. A computed one keeps its
scale, and refuses a value that it would round.

That needs a mark. A field in the catalog would have to be found from each `INSERT`, `UPDATE` and `MERGE`, and would be
lost when dbt copies a type by its name. The mark is instead the width, 37, and one rule on casts enforces it. Its price
is that a declared `numeric(37, s)` refuses too. Widening the column on a write would be better, but statistics hold
digits without their point.

## Speed

Milliseconds; the median of 7 alternating warm runs, with the worst. Two workers on 3 cores of a busy machine, reuse
off; 6 million sales, and TPC-H at scale 1. In all 36 dashboard and TPC-H queries, `EXPLAIN` shows the same fragments,
operators, paths and files in both dialects.

| Query | `duckdb` | `postgres` |
|---|--:|--:|
| The 14 dashboard shapes, summed (each 0.79 to 1.08 times) | 76.6 | 72.9 |
| The 22 of TPC-H, summed (each 0.89 to 1.15 times) | 520.5 | 509 |
| 600 queries of `bench.retail` on 2 million lines, all with the same plans; medians of 3, summed | 2,956 | 2,961 |
| By store: `avg(revenue)` | 8.9 (11) | 10.4 (11) |
| `sum(revenue) / sum(quantity)` | 10.2 (12) | 10.5 (12) |
| `sum(revenue * (1 - discount))` | 10.9 (13) | 11.3 (16) |
| `sum(revenue / 100.0)` | 14.4 (18) | 10.2 (11) |
| `sum(round(revenue / 1.19, 2))` | 78 (80) | 11 (11) |
| `sum(customer_id / quantity)` | 16 (16) | 22 (27) |
| `percentile_cont(0.5)` of `revenue` | 70 (76) | 89 (136) |
| **`sum(revenue / quantity)`** | 16 (21) | **136** (142) |
| **`avg(sqrt(revenue))`** | 14 (20) | **130** (142) |
| **The 10 rows with the greatest `revenue / quantity`** | 12 (13) | **135** (139) |
| The 10 customers with the greatest `avg(revenue)` | 141 (157) | 226 (242) |

A quotient for each row is the real loss: it takes 128 bits and three divisions, where a float took a part of one vector
instruction. It is still fused, on workers and reused. The first version lost more, in times the other dialect's:

| Shape | First | Now | By |
|---|--:|--:|---|
| `round(f::numeric, 1)` | 4.7 | 0.8 | Native division; DuckDB divided 128 bits one at a time |
| `floor(extract(epoch ...) / 86400) * 86400` as a key | 2.9 | 1.2 | Giving rounded values the narrowest type that holds them |
| `avg(extract(epoch FROM a - b))` | 2.2 | 0.7 | A kernel for the difference in microseconds |
| `floor(product_id / 1000)` as a key | 1.9 | 0.9 | Numbering whole floats, as for `floor` of a float |
| The top 10 by `sum(quantity)` | 1.4 | 1.0 | Ranking by the sum under its cast |

Avoiding 128-bit divisions where 64 do gained nothing for `sum(revenue / quantity)`: 188 ms, then 186. Inlining the calls
that passed 128 bits around gave 130.

## The random comparison

`python -m tests.differential --as-written` sends both systems the same text. Of 1,500 statements of its first grammar,
0.2.0 answered 901 otherwise, counting names and types, and refused 383. Seeds 31 to 46 now give no difference in 40,000
statements, and 15 refusals. Earlier rounds of 20,000, the last on 8 of those seeds, had 7, 3 and 6 differences. All were
mended but one, two spellings of the same `real`, which now count as equal. The grammar avoids what follows.

## What still differs

- Zeros at the end of a number. Its text has PostgreSQL's, or is refused (bug 602).
- [Variances](bugs/970-variances-from-doubles.md) and
  [roots, logarithms and percentiles](postgres-last-digits.md) no longer differ.

## 100,000 statements on new seeds

The fixer of the dialect, a model, ran `--as-written` on 99808c88, with 2,500 statements for each seed.

| Seeds | Agreed | PostgreSQL refused | Varve refused | Differed |
|---|---|---|---|---|
| 81000 to 81019, with `--traps` | 36,696 | 11,562 | 1,741 | 1 |
| 82000 to 82019 | 49,959 | 28 | 12 | 1 |

The first difference is [bug 4160](bugs/4160-an-unread-subquery-lost-its-char.md). The second, query 130 of seed 82016, is the
rounding of floats in a `covar_pop` of six rows. Exact fractions give 3.7333333333333334, Varve 3.733333333331757 and PostgreSQL
3.7333333333263. Varve is within the check's tolerance of the exact value and PostgreSQL is not, so nothing was changed.
