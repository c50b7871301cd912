# PostgreSQL's functions, and jsonb

## The problem

A list of known differences finds only the known ones. So a test reads PostgreSQL 18's functions, aggregates, operators and
casts from its catalog, and calls each in both servers, with constants and columns. Beyond the listed cases it found
`trim` taking spaces that do not break, `upper('ß')`, `split_part` with an empty delimiter, `sha256` as text, `>>` past the
width, `to_hex` of a negative integer, `make_date` and `extract` before year 1, fields of infinity, `avg` of intervals,
`age` of infinity, `timezone(x)`, the spelling of `to_json`, and JSON keys that were read as paths.

## `date_trunc` of a date is an instant

Casting the date first would hide it from the rule that turns `date_trunc(...) = constant` into a range, and would run ICU's
calendar for each row. So the date is truncated, and the result is cast. Before the optimiser, a comparison with a constant
moves that cast to the constant.

## Fields of infinity, and years before 1

| Option | Result |
|---|---|
| Patch DuckDB's `year` | Not built: it would change the answers of `dialect = duckdb` |
| A `CASE` around each call | Not built: each dashboard would pay for it, and kernels know `epoch_us` by its name |
| A guard that statistics remove | Chosen. A column whose values are finite and after year 1 has its old plan |

Milliseconds for 8 million rows, a session in New York, 2 threads of a busy machine, reuse off. These are medians of 3, with
`duckdb` first, so it also paid for cold reads.

| Expression | `duckdb` | `postgres` |
|---|---|---|
| Groups by `date_trunc('month', day)` | 6.1 | 6.1 |
| `date_trunc('month', day) = '2024-03-01'` | 1.8 | 1.5 |
| Groups by `extract(year FROM day)` | 5.7 | 7.1 |
| Groups by `extract(year FROM tz AT TIME ZONE ...)`, where the guard stays | 66 | 64 |
| `max(tz - constant)` | 32,168 | 59 |
| `max(trim(s))` | 199 | 75 |

## jsonb

| Option | Result |
|---|---|
| Another name for `json` | Keys would keep their order, `=` would compare spellings, and `\|\|` could not tell it from text |
| A mark on the column, as `varchar(n)` has | Each way of writing would need its own step, and expressions would lose the mark |
| A type of its own, held as PostgreSQL's text | Chosen. Each way in already casts, and a part of such a text is such a text |

A collation gives it PostgreSQL's order, and makes `1.0` equal `1`. I guessed that registering one would do. `GROUP BY`,
`DISTINCT` and `UNION` ask for a collation only if the type names one, so that needed a patch.

The operators scan the text and build no tree. Only that keeps a part's spelling, which PostgreSQL's `json` does.

## Lateral `unnest`

DuckDB joins the table with its own distinct arrays, and its hash table gives matches newest first. So
`array_agg(x) FROM t, unnest(a) x` was reversed. SQL promises no order there, but PostgreSQL's users count on it. DuckDB's
own rewrite does not know the function in `FROM`. Ours unnests each row in place. An outer join, `WITH ORDINALITY` and
`generate_series` keep the join, so their rows come in any order.

## Left out of the comparison

- Statistics of NaN, of infinity and near 1e100. PostgreSQL gives NaN or overflows on the way; Varve mostly refuses.
- `stddev` of integers near 2^31, which PostgreSQL rounds to fewer digits.
- An array of arrays, which is sent as `json`, and `'NaN'::numeric`, which stays a float.
- Aggregates with `WITHIN GROUP`. `percentile_cont` of intervals gives an equal value, but may split it otherwise:
  `57 days` for `1 mon 27 days`.
