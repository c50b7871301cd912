# Two dialects over one engine

## The problem

Tools write PostgreSQL's SQL because Varve speaks its protocol, and got DuckDB's meaning without an error: a search for
`AB\_%` found 0 rows of 998,970, and the "latest" row of a history was the expired one. Of 120 cases from such tools, 9
passed. 0.2.0 gave PostgreSQL's meaning only to queries that named nothing but catalogs, so `7 / 2` changed when a table
was joined. Programs written for 0.2.0, and its stored views, must keep their answers.

## Options

| Option | Verdict |
|---|---|
| DuckDB's settings, such as `default_null_order` and `integer_division` | Not built. They cover two differences, and hold for a whole connection, so no view could keep its dialect |
| Patch DuckDB's functions | Not built. Old databases would change their answers, and the kernels restate those functions |
| Rename calls in the syntax tree, as 0.2.0 did | Knows no types or constants. Every `LIKE` became `like_escape`, which has no kernel |
| Rename calls to functions that resolve while they are bound | Chosen |

A resolver sees types and constants, and gives an ordinary call wherever that means the same. The plan then holds no
dialect, so workers, kernels, pruning and partial results need none. `tests/dialect/test_same_plans.py` compares plans.

Three things did not fit a rewrite, and went into one patch, under a thread-local scope that each view replaces with its own:

- **Names of columns.** DuckDB's tree no longer tells `extract` from `date_part`, or `true` from a cast. The patch reads
  them from the grammar's tree.
- **Resolving names.** An alias that is given to every column would hide an outer query's column of that name, and
  `current_date`. Such an alias now counts only in `ORDER BY` and `GROUP BY`.
- **Casts that nobody wrote.** The first design wrapped each written cast to text. That misses `||` and a float that is
  inserted into a text column, so a hook sees every cast that the binder adds.

## Which database has which

The default is logged with a database's first lease. Inferring it from the format's number would have changed what old
logs mean. In `duckdb`, queries of only the catalogs still get [the rules of 0.2.0](bugs/740-catalog-queries-changed-in-old-databases.md), since the drivers of an upgraded
database go on sending them. Such a query is kept in both readings, and the second is used if a user's table has the name.

## char(n)

| Option | Verdict |
|---|---|
| Refuse it | Much ordinary DDL has it |
| A type or collation of its own | Kernels would need to learn it |
| Store it padded, as PostgreSQL does | Every function, and each join with text, needs a trim. One that is missed loses rows |
| Store it trimmed, and pad where that shows | Chosen. Comparisons, groups and joins are those of text. Padding that is missed loses only spaces |

The lengths are followed through the bound plan. A mix with other text carries its padding in a second column (bugs 572
and 771). Inside an array, a value is text with its padding.

## Measured

4 million rows, one worker of 2 threads, reuse off, a busy machine; the best of 4 alternating runs, in ms.

| Query | duckdb | postgres |
|---|---|---|
| Top 10 by an integer, `DESC` | 9 | 5 |
| Top 10 by text, `DESC` | 248 | 221 |
| Top 10 of a million groups | 39 | 51 |
| `regexp_replace` of every row | 504 | 544 |
| Groups by `(string_to_array(s, '1'))[1]` | 18 | 64 |

All 15 shapes were fused in both dialects or in neither. Only the last has a known cause: it builds a value for each element.

## Wrong guesses

- DuckDB pushes no top-N bound into a scan for `NULLS FIRST`, so `DESC` seemed to need a patch. No top-N of rows was slower.
- Turning off `preserve_identifier_case` does not fold keywords, so a column `Day` kept its capital.
- Copying an operand to learn its type doubles the tree at each level. A chain of 40 subscripts ran out of memory.
- A test that waited for `SIMILAR TO '(UPDATE|CREATE).*'` to match waited for ever, and first looked like a hung write.
