# Numbers that wrap, and values that compare differently in different places

## How the faults were found

The reported cases were a start. Reading each faulty function's neighbours gave about twice as many: BIGNUM sized integers by
`ceil(log2(x + 1) / 8)`, so 2^56 lost its top byte; `round(NULL, -9)` of a decimal was 0; compensated sums applied their error with
the wrong sign. Then random operands at each type's limits, 31,564 checks of casts, operators and aggregates against Python's
`decimal`, found what reading had missed: `-(1::UTINYINT)` was 255, and UHUGEINT subtraction wrapped.

## Text with an exponent

Three parsers (integers, 128-bit integers, decimals) each applied the exponent after they had dropped or refused digits, and each was
wrong in its own way. Mending three was rejected for one step before them, which moves the point in the text. It costs a search for `e`
in each decimal's text; that was not timed.

## Intervals

The first idea was to normalise by flooring. It orders correctly, but `normalized_interval` of minus one hour would become -1 month
+29 days +23 hours. Giving all fields the sign of the total orders as well, and changes nothing where they already agreed. Files store
intervals and bit strings as text without bounds, so no stored statistic depends on either order. Hashes of intervals did change, so
nodes of different builds must not share a shuffle: hence the new protocol version.

## The sign of zero

- Making every key's zero positive is simplest, but `SELECT DISTINCT x` over nothing but `-0` would give a value that no row has.
- DuckDB's way for collations, a hidden `first(x)`, is the very dependence on order.
- Chosen: lookalikes have a rank, and a hash table's stored key is raised to the highest that it meets. That is commutative, so partial
  aggregates, shuffles and reused results agree without knowing of it. It is one more pass over a chunk, only for keys with floats or
  intervals; not timed.

The kernels already ordered `-0` below `0` in `min` and `max`; the general path kept the first, and now does as they do. Two more causes
turned up. A sort decoded its output from its keys, so `ORDER BY x` turned `-0` into `0`. And equal constants counted as the same
expression, which also holds for `INTERVAL '1 month'` and `INTERVAL '30 days'`.

## Collations, bit strings and nested values

DuckDB compares by bytes, and wraps an operand in a function where bytes will not do, but only at the top of a type and only in some
clauses. Teaching each of a dozen aggregates about each such type was rejected for one function, the comparison form, that works at any
depth. Extremes become `arg_min(x, form(x))`. Aggregates that give values back (`mode`, `histogram`, quantiles) run on the forms' keys,
over a collected list, and the keys are swapped back. That holds all of a group's values in memory, for these rare types only.

A wrapper round the aggregate's state would stream, but plans are shipped by function name, and it would silently be lost on the way to a
worker. A wrong guess: that `list_aggregate` takes every aggregate. It refused those that keep a second argument, such as `approx_top_k`.

Sort keys, in which DuckDB stores nested values for `first`, `min` and the like, drop a zero's sign. Putting the sign into the
float's bytes would order `[-0, 2]` before `[0, 1]`. So the signs follow the whole key, where they only break ties. Functions that count
equal keys cannot use that, and go by forms instead. A map's keys go by forms in one function for look-ups, merges and the check for repeats.

## bitstring_agg

Its range is the column's statistics. Taking it from the aggregated values would give groups strings of different lengths, so a
statement that calls it sees exact bounds instead, and its result is not kept. After a `DELETE` the bounds can be wider than the rows,
so such a statement first runs `min` and `max` over each scan, cut out of its own bound plan: that needs no second look at names,
rights or versions. A window over the aggregate's input was rejected: bit strings of one column under two filters would no longer line up.

## A second search of lists, text and filters

Two oracles found what PostgreSQL could not. One ran each list, map, text and JSON function on a table's rows, in four vector
shapes, against the same call on constants: some 900 calls a run, which showed `list_select`, `list_zip`, `list_grade_up` and
`array_length`. The other was other users' reports against later DuckDB versions, replayed and varied; most of the rest came from
there. 100 queries against PostgreSQL gave only `ANY` of a NULL list and `regexp_replace`; their other differences are the dialect's.

A filter that computes with a float or an interval now stays above grouping, `DISTINCT` and set operations. Plain comparisons
still go down, so pruning keeps them. `LIKE` had its own way to see a cancel, which now uses the general stop points.

## Left as they are

- Arithmetic on floats overflows to infinity, as IEEE 754 has it.
- A 128-bit sum whose running total overflows gets 22003, even if later rows would bring it back.
- `levenshtein`, `hamming`, `jaccard` and the like count bytes. `struct_contains` ignores collations.
