# Places that differ from row to row

PostgreSQL rounds a quotient, average, variance or root to no fewer places than its operands have, and each value has its
own. `7 / 7.0` has 20 and `14 / 7.0` has 16. We took the zeros at an operand's end to be idle, so `avg(n / 7.0)` was rounded too
early (bug 1050). We had thought that rare. It also struck whenever a sum of quotients happened to end in a zero.

| Option | Verdict |
|---|---|
| Count all 20 places | Not built. Wrong for every quotient above 1 |
| Refuse where the result depends on unknown places | Not built. That is nearly every `avg(a / b)` |
| A type with its places in each value, everywhere | Not built. Every comparison, hash, kernel and file would have to learn it |
| Compute on the operands' texts | What text did until now. It stops at a subquery or an aggregate |
| **Compute the places beside the value, only where they are needed** | Chosen. It also replaces the texts |

`PlaceFinder` says which numbers have places of their own. Inside an expression, such a number becomes a pair of digits and
places. Between operators it stays a decimal, with an integer column beside it, so joins, groups and shuffles are unchanged.
A sum's places are the `max` of its rows'. An average of such rows becomes a sum by a count.

`CASE ... ELSE 0` and `coalesce(x, 0)` also have places by row. Following those would add an aggregate to most dashboards'
ratios, which summaries lack. But only a zero lacks the places, and that changes no rounding, so only text follows them.

## Cost

Milliseconds for 100 groups of 3 million rows, on 2 cores of a busy machine. Each is a median of 7, and the two builds took
three turns each.

| | Before | After |
|---|--:|--:|
| `avg(r) / avg(q)` | 9, 7, 9 | 7, 9, 8 |
| `sum(CASE WHEN q > 1 THEN r ELSE 0 END) / sum(r)` | 9, 13, 10 | 7, 10, 10 |
| `sum(r / q)` | 282, 185, 142 | 229, 148, 143 |
| `avg(r / q)` | 153, 117, 137 | 449, 275, 246 |
| `avg(r / 100.0)` | 8, 5, 8 | 36, 30, 26 |
| `stddev(r) / avg(r)` | 20, 14, 19 | 51, 58, 53 |
| `avg` of a bare `numeric` | 35, 27, 31 | 107, 122, 116 |

Places are not followed through most arrays. Those were answered with the wrong last digits, and are now refused. So were
`INTERSECT`, `EXCEPT` and correlated subqueries, until [bug 2093](bugs/2093-a-quotient-is-refused-after-a-subquery.md). None of 25,000 random statements met that.

## What failed

- A cast was taken for written if its place in the text differed from its operand's. A copied column and a subquery have
  no place, so the binder's own casts passed for written ones. Now those get none.
- A kernel for rounded quotients took the pair for an integer, and stopped the worker.

## In tables

A table dropped the zeros at a number's end, so the average of stored whole quotients had 16 places for PostgreSQL's 20. We first called
that a limit of the format. But no release has a bare `numeric` of this kind, so no stored row stood in the way.

| Option | Verdict |
|---|---|
| Refuse what depends on the lost places | Not built. That is nearly every average of such a column |
| Refuse to store many zeros | Not built. One quotient in ten ends in a zero |
| Hide the places in unused codes of the 128 bits | Not built. They would fit, but Parquet's readers and bounds would be wrong |
| List a hidden column in the definition | Not built. `*`, grants, catalogs and views would each have to hide it |
| **Give only files a further column** | Chosen. The definition has a flag, and a scan reads the column where places count |

A writer that cannot follow the places stores "unknown", and only what needs them is refused. The first build forgot the rows that a
`MERGE` inserts, whose quotients came out NULL. Now no file can be written with such a number but not its places.

A column that a query computes, such as a sum of money, is a `numeric(37, s)`. At first it kept no places if `s` was at most 8, to
spare every ratio an aggregate. That was [bug 2073](bugs/2073-a-computed-column-or-an-array-pads-its-numbers.md), and now it keeps them.

## In arrays

A parameter or a literal whose numbers differ in places is wrapped in `with_given_places(array, places)`. An even one is left alone.
In a select list, the places are a second `unnest`. In `FROM` the binder keeps only a constant's value, so the array becomes one of
pairs first. A parameter's places are among the statement's values, and so in the key of a kept plan.

| Option | Verdict |
|---|---|
| Carry the places in the list's type | Not built. A sorted or joined list would inherit them |
| Refuse wherever they cannot be followed | Not built. A correlated subquery could no longer divide by `unnest(ARRAY[0.5, 0.25])` |
| **Refuse text there, but round as before if the array has at most 8 places** | Chosen at first. A quotient of 1e12 or more then had further digits, so bug 2073 replaced it with a check of each result |

They are not followed through a slice, a `CASE` or an array that is a subquery's column. A table stores "unknown" for such numbers.
So it does for an array that is made of columns in `FROM`, as in `t, unnest(ARRAY[id * 1.0, 2.50])`.
