# Parameters are typed in one pass

## The problem

Three nested searches typed parameters: up to 96 bindings with guesses, repeated up to 128 times to widen integers, and a
retyping by value at execution. Bugs 413, 437, 441, 455, 456, 457 and 464 each came from mending another.

## The options

| Option | Outcome |
|---|---|
| PostgreSQL's rules, wholly | asyncpg sends 0.9 as 0 for `1000 * $1`, without an error |
| A number in arithmetic is a `numeric` | `qty * $1 / 9` would not divide as in PostgreSQL, and `day + 7 * $1` would not bind |
| **Described as `numeric`, and read as it is written** | Chosen. A whole value gives PostgreSQL's answer, and a fraction the literal's |

An untyped parameter is bound as a string literal, which the binder already treats as PostgreSQL's `unknown`. Its first
cast gives it its type. A call is asked which of a few samples it takes, since the dialect's functions have no overloads
to read. That is local to the call. The statement is bound a second time only if a type came after a use that needed it.

## What went wrong on the way

- The described and the undescribed statement shared a kept result, whose column was `numeric` for one and `int4` for the
  other. The comparison with PostgreSQL found it. The key now takes every field of a parameter.
- Beside a date, `date_diff('hour', day, $1)` took a date, and cut its time. A call now gets the finer type if its result's
  type stays the same.
- A reader, a model, sent about 200 more statements to both servers. Four causes explained most differences:
  - A sample is a constant, so the binder computed with it: `LIMIT $1 - 5` was negative. Limits are now put off.
  - Functions such as `age` take text only to cast it, and were described as text. A literal now shows the cast.
  - `= ANY($1)` made every use of `$1` an element. Only that use is one now.
  - DuckDB binds `WHERE` before the columns, so a later, coarser use won and asyncpg cut the value. The earlier one wins
    if it is finer.
- The same reader left these. Each gets an error, and a cast is the way around it: `RANGE $1 PRECEDING` over a time, untyped
  bounds of `width_bucket`, `LIKE ANY($1)`, and a described `median(n - $1)` in DuckDB's dialect.

## What it costs

Statements that PostgreSQL refuses and 0.2.0 guessed now need a cast: days in `day - $1`, and numbers that meet only other
parameters, as in `VALUES ($1), ($2)`.
