# Random queries against plain DuckDB

Varve claims DuckDB's answers, and one wrong answer had already passed the unit tests: the scanner wrote a NULL into a
validity mask shared with a Parquet dictionary. `tests/differential/` looks for more, through the PostgreSQL port.
[The manual](../docs/inside/testing.md#checking-answers) says how to run it.

## What it found

| Query | What happened | Why the unit tests missed it |
|---|---|---|
| `x IS DISTINCT FROM 1 OR x > 5` | The scanner skipped row groups of NULLs | They built filters by hand, from the six comparisons; DuckDB also pushes this one down, inside an OR |
| `SELECT TRY(x + 1), x` | `x` became NULL where the sum overflowed | Plain DuckDB does it too. It showed because the two engines damaged different rows |
| `body ->> 'k'` under a `WHERE` or `CASE` that guards it | "Malformed JSON", from a dictionary entry that no row used | In-memory tables have no dictionaries, and no test called a failing function on a filtered column |
| `day = TIMESTAMPTZ '2024-03-08'` outside UTC | No rows: the optimiser casts a date's statistics in UTC | It needs the constant within a day of the whole table's bounds |
| `TRY_CAST(note AS STRUCT(...))` with a NULL field | Heap overwritten; the worker died six times | It needs a constant vector, which our scanner makes of a row group with one value |
| `cluster_by` on a `DOUBLE` | `-0.0` was stored as `0.0` | Signed zeros and clustering were tested apart |
| `TRY_CAST(big AS INT) > 0` | Kept the rows whose cast fails | Both engines share the optimiser, and agreed |
| `instant IN (SELECT local_time ...)` outside UTC | Cast in UTC on the coordinator, in the session's zone on a worker | Deserialising binds a cast again, which hid it there |
| `list_where` on empty lists of nested values | Read garbage: two workers grew to 23 GB despite a 2 GB budget, and one crashed | Nobody had called it |

Only the first was a slip in Varve's own logic. The rest are faults of DuckDB 1.4.3, or of its sort, that we inherited
or made easier to reach. `sql/expression_repairs.cpp` rewrites plans around seven of them; patching DuckDB instead would
mean building it. For the dictionary shortcut we list the functions that may take it, not those that may not, so that
an unknown function costs time and not an answer. That cost was not measured.

## Wrong guesses

- Joins, partial aggregates and pruning looked the riskiest, and gave no wrong answer, here or in about 100 queries
  written against the splitter's source.
- Agreement with DuckDB is not enough. The `TRY_CAST` fault needed `--unoptimized`, and the heap fault first crashed
  the oracle, where valgrind traced it.
- The first test for the heap fault used a plain cast and passed without the fix.
- Most early "errors from Varve" were casts that fail for some rows, which one plan reaches and another does not. The
  generator now avoids such pairs of types.

## How much agreed

Measured with all the fixes in, and 300,000 rows in each seed's largest table:

| Workers | Seeds | Queries | Agreed (of those, on an empty result) | DuckDB gave no answer | Differed |
|---|---|---|---|---|---|
| 3 | 700-723 | 19,200 | 17,020 (3,538) | 2,172 | 8 |
| 1 | 800-811 but 808 | 8,800 | 8,135 (1,759) | 665 | 0 |

In six of the eight, DuckDB without its optimiser sided with Varve. The other two have no single right answer
(`grade_up` on ties, `min(x, n)` with a varying `n`), and those functions are now left out. Seed 808 is slow in both
engines and was stopped after 170 s without a finding. In one seed an internal error disabled the oracle for some 700
queries, which it no longer can. About 80,000 more queries ran while the faults were being fixed.

## Left as DuckDB has it

`--unoptimized` still reports two kinds of difference: `date_trunc` of an infinite date gives another answer with the
optimiser than without, and a `LIKE` prefix whose last byte cannot be raised fails with "Invalid unicode".

The generator does not yet cover loads from files, uncommitted rows, the wire encoding of values other than text, or
join sides large enough to leave the workers.

## With shuffles

110,400 queries (seeds 1000-1137, 130,000 rows, 1, 3 and 8 workers, random settings) gave 101,758 agreements, 8,592 that
DuckDB refused, and 41 where DuckDB without its optimiser sided with Varve. Of the nine findings, five were wrong answers,
with three causes, none in a shuffle and all now repaired:

- A struct came back NULL after skipped rows. DuckDB's reader leaves the skipped rows' definition levels in the buffer, and
  a page without NULLs does not overwrite them. Nested columns now skip by reading.
- `hour('-infinity')` is NULL, but statistics said that it could not be, so a grouping showed the NULL's raw bits.
- `BIGNUM` `x - x` held unwritten bytes.

Three were errors that depend on the plan, and one is a timeout that repeats (`--seed 1130 --query 397`): DuckDB plans a
correlated `EXISTS` on a `TRY_CAST` as a cross product of 2.4 billion rows, which takes it 4 s and Varve over 120. The cause
of that gap was not found; the guess is that the cast runs for each pair instead of once for each outer value.

110,400 more (seeds 2000-2137) gave 101,705 agreements and seven findings:

- An anti join with an inequality gave 2,917 rows shuffled, and 2,890 otherwise and in DuckDB. The first guess was the
  shuffle, but a count in Python gave 2,955. When DuckDB builds on the kept side, one match marks every row with that key.
  So comparing with DuckDB had hidden a wrong answer until a shuffle changed the rows' order. Such joins are now never
  turned round.
- Four, all on one table of seed 2052 (`--query 545` is the smallest), differ in which rows have `-0.0` and which `0.0`.
  A fresh DuckDB holding only that table agrees with Varve on every row's sign, and on that query's grouping, so the
  harness's copy is the suspect. The cause is in [oracles.md](oracles.md), as is that of the timeout.
- Two were the known errors of `date_diff` with a bad part.
