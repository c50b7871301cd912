# Wrong plans

DuckDB 1.4.3's optimiser and planner gave wrong answers that no comparison with DuckDB could show. Each cause now has a
patch in `duckdb/patches`, and no rule is turned off. Expected values in `tests/answers` come from PostgreSQL, or from
reasoning where it lacks the syntax. Options marked "not built" were rejected by reading alone.

## date_trunc against a constant

The rule had a branch for each operator, each with its own calendar arithmetic, and four distinct mistakes. Mending the
branches would have left the arithmetic to disagree with the function again. Truncation never decreases, so every
comparison is about one or two bounds: the least value that truncates to at least some target. The rule guesses a bound,
then **evaluates the function itself** there and one tick earlier, and rewrites only if it crosses the target between.
A wrong guess costs pruning, never an answer. A binary search needs no guess, but 64 evaluations in place of 4 (not
built). Where clocks change within an hour of the bound, truncation can decrease, and the filter stays as written.

Reading the neighbouring rules found six more: `contains(list, '')`, a cast of a list moved to the constant,
`x * -1` against the least integer, `ts::DATE = 'infinity'`, anchors inside a regular expression, and bounds that passed
from `TIMESTAMPTZ` to `DATE` in UTC.

## Rows against a subquery

`(a, b) NOT IN (...)` is unknown if some row agrees on the fields that are NULL on neither side, and a hash of all fields
cannot find that row.

| Option | Verdict |
|---|---|
| Rewrite to `EXISTS` with `OR ... IS NULL` | Quadratic, and names and aggregates get captured (not built) |
| Keep rows with NULLs beside the hash table, and scan them | Quadratic once NULLs are common; no help for `<` (not built) |
| Group the subquery's rows by which fields are NULL, and sort each group by the fields that decide | Chosen: a binary search for each group serves all six operators, correlated or not |

It costs where NULLs are possible. With 400,000 rows on each side and both fields nullable, it took 0.42-0.77 s, where
the hash join gave the wrong answer in 0.04-0.06 s. It does not spill, and it cannot be shuffled by a nullable field.
So `IN` as a filter stays a semi join, and statistics turn each field without NULLs into a hash key: that `NOT IN` took
0.06-0.10 s against 0.05 s before. (Three runs each, two workers, a busy machine.)

Two row constructors were first expanded after binding. A bound subquery cannot be copied, so a field that is one kept
the wrong meaning; expanding the parsed tree is shorter and has no such gap.

## Correlated CTEs and aggregates

A CTE that depends on the outer row gets the outer columns appended, and its readers must match on them. A nested
subquery did not know that it depends on them, and recursive CTEs assumed that they come first. Now a subquery that reads
such a CTE inherits all of its parent's outer columns, and finds each by binding. Offsets are no longer used to find them.

The generated queries taught less than expected: the first 1,970 agreed with PostgreSQL, while queries written against
the source showed that an aggregate over no rows lost its row under any operator but a projection. The generator's
aggregates nearly always held a `count`, which hid that. With that changed, 1,207 queries found one more fault (a recursive
CTE's columns swapped), and 1,970 and 1,176 after its fix found none. The 22 TPC-H plans kept their shapes.

## Outer joins with more than an equality

A test of one side becomes the join condition `test > false`, so the join stays an ordinary hash join, which spills and
is shuffled. (`= true` would have been taken for a partition key, with two values.) Any other condition gets a join of
its own, which hashes the equalities and tests the rest on the pairs; it is broadcast or gathered, as the nested loop was.
On 400,000 rows a side, left, full and anti joins and `MERGE` took 0.04-0.19 s; 0.1.0 passed a 10 s timeout on each.

## MERGE

DuckDB computes every clause for every row, so `WHEN MATCHED AND is_number THEN UPDATE SET v = text::INT` failed on the
other rows. Varve now chooses the action first. A subquery in a clause still runs for all rows, as does a value of a
fixed-size array type, which `CASE` cannot give.

## Plan repairs

All became patches but one. Marking unknown functions as fallible (`fallible_calls.h`) is a list of ours, and also stops
DuckDB from reordering filters around them, which catching errors in its dictionary shortcut would not.

## Still open

- A correlated subquery runs once for `0.0` and `-0.0`, and can tell them apart. Running it for each row, as is now done
  for intervals, would slow every subquery on a float.
- Correlated `GROUPING SETS ((), ())` over no rows gives one row, not two.
- Refused: a `FULL JOIN` of a correlated side, an outer column or a two-sided subquery in an outer join's `ON`, and a row
  against a scalar subquery of several columns.
