# Summaries for other spellings

## The problem

The retail portal gained 15 times, and [the marketplace](marketplace-workload.md) 1.3. So some 70 tiles were written as other tools
and schemas would spell them, and each was asked for its smallest summary. Over half had none, or one with a cell for each
customer, price or product. In PostgreSQL's dialect, even `sum(quantity * price)` had none.

## What serves now, and why it is exact

| Spelling | Rule | Why it holds |
|---|---|---|
| Dimensions joined to each other first | Each table of such a *branch* is a side. An equality links a table whose rows it chooses | Only the looked-up row of that table can reach the result. A partner depends on all matches of its branch, so those are keys together |
| `IN (subquery)` | A look-up, if a filter keeps only the matches | Otherwise NULL differs from false, and the column stays whole |
| `EXISTS`, correlated scalars | The compared columns are keys | The subquery sees nothing else |
| Facts inside `IN` or `EXISTS` | As `DISTINCT` | Repeats do not matter |
| `UNION ALL`, and so `calendar LEFT JOIN facts` | The largest branch gives cells | Every other row takes the original argument. Distinct counts need their column as a key |
| `IS NULL`, `> 0` | Two more grains | A class's least member passes those tests like the rest. A literal 0 is now part of a plan's shape |
| Distinct counts beside other joins | A side has one row, or its fixed columns are probed for uniqueness | No cell is repeated |
| `CASE` inside arithmetic | It is moved outwards, if every row evaluates it | f(a or b) is f(a) or f(b) |
| Numeric products, quotients, rounding | A summary's SQL names the same function | |
| A dimension's float | That table's key stands for it | One key, one row |
| `calendar.day = time::date` | The dates become a key set of times, a day wider for `timestamptz` | The join stays |

## Figures

The marketplace's 20 million rows, a year's window, 4 cores of a busy machine, reuse off. Each query had only its own summary, so each row
is one change by itself. Old and new ran in turns, three times, and gave equal answers. These are medians of the worker's CPU, in ms.

| Tile | Before | After | Cells before | After |
|---|---|---|--:|--:|
| Snowflake in a subquery | 69, 56, 67 | 0.2, 0.2, 0.3 | 13,072,370 | 9,228 |
| `quantity * unit_price` | 38, 36, 39 | 0.1, 0.2, 0.2 | | 18,273 |
| `discount > 0`, `refund IS NULL` | 8.1, 7.4, 5.1 | 0.4, 0.5, 0.5 | 3,186,707 | 71,349 |
| `gmv * CASE` | 51, 37, 33 | 0.2, 0.5, 0.5 | | 53,867 |
| `EXISTS` | 19, 18, 12 | 0.4, 0.4, 0.3 | | 71,769 |
| Distinct count after a scalar subquery | 31, 31, 17 | 0.4, 0.6, 0.6 | | 771 |
| `calendar LEFT JOIN` facts | 29, 28, 23 | 0.1, 0.2, 0.2 | | 771 |
| A week by `time::date`, from rows | 124, 96, 106 | 5.7, 6.4, 6.0 | | |
| Distinct count, dimensions listed first | 52, 55, 50 | 61, 36, 65 | | 3,843 |

What is left is about the fixed cost of a fragment. **The last gained nothing:** orders lie in two files, and its summary has no whole
integer key to enclose them.

## The marketplace itself

Its spellings were hardly at fault. After two minutes at this size, a query took 1.9 ms of the worker and 2.0 of the coordinator, but the
worker used 5.5 in all: the table was still being sorted, and the copy not begun. Two other causes were mended:

- **Three columns tell the day,** and each tool uses another. Estimated as independent, they never shared a summary, so many of the 17 differed
  in little else. Keys with equally many classes are now counted together, and twins come together.
- **Each new choice voided every plan of the table.** A plan now stays unless one of its aggregates would be put otherwise.

Neither was measured by itself. With both, and other changes to the choice, one run gave 1.4 and 1.5 ms, and 4.9 in all.

## What failed

- Moving a `CASE` out of a divisor took the guard from `x / nullif(y, 0)`, and the summary failed to build. Quotients are stored with
  their guards, or not at all.
- A union of a larger table displaced the table whose columns were aggregated.

## Open

- No summary serves `sum(quantity * dimension.cost)`, `stddev`, or distinct counts beside a join by range or `IS NOT DISTINCT FROM`.
- `AT TIME ZONE`, a 0 that is a parameter, and distinct counts of concatenations need whole columns as keys.
- An upper bound of `23:59:59` loses the part in which it falls.
- No sorted copy serves a look-up by a text key, or a key that `EXISTS`, a scalar subquery or `= ANY (ARRAY[...])` of a dimension gives.
