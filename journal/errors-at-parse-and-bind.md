# Errors at Parse and Bind

## The problem

Varve looked a statement's tables up only at its Describe or Execute, so ParseComplete and BindComplete came before any
error. Two scripts of raw messages showed what that does to drivers. One that names statements by their text found the name
taken after a failed prepare. One that prepares a stale statement again only after a failed Bind never did.

## Options

| Option | Cost for a query that succeeds | Outcome |
|---|---|---|
| Describe at each Parse and Bind, as PostgreSQL does | Two more pins and look-ups | Not built: small queries must not get dearer |
| Hold the answers back, and sort errors by their SQLSTATE | None | Not built: `22P02` comes of a text, a parameter or a row, and `42P07` of running |
| Hold the answers back, and describe the statement only after it has failed, or if nothing runs it | None | Chosen (`OwedAnswers`) |

`AnswersAQueryInOneWriteWithoutDescribingIt` still counts no Describe for Parse, Bind, Describe, Execute and Sync. A Parse or Bind
that is sent by itself costs one Describe more, and so does a statement that fails. No time was measured.

## What went wrong

A Parse by itself has no values, and some statements bind only with them. The first version therefore refused such a Parse
only for a missing table, column or schema, on the guess that no value can mend those. The guess was wrong: `query_table($1)` and
`unnest(from_json(j, $1))` were refused, and psycopg prepares any statement that it has sent five times. A missing name is now
certain only if no parameter is an argument of a function. Of 2,605 statements without parameters that ran from `tests/dialect/cases`
and `tests/answers`, none was refused when it was prepared first.

## What still differs

A constant that is no value of its type, as in `n = 'x'`, fails at Execute, since DuckDB casts it only when it optimizes. The
client is then rightly told that the statement exists.
