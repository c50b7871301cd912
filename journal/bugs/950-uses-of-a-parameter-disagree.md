# 950. An untyped parameter that meets a number and then text compares numbers

- **Shown:** with `s = '007'`, `WHERE qty = $1 OR s = $1` found the row for the value `7`. PostgreSQL refuses it with `42883`.
- **Cause:** the first use made the parameter an integer. DuckDB's binder lets text or a boolean meet any value in `=`,
  `IN`, `UNION` and the like, by converting one side.
- **Fixed:** wherever expressions are about to get one type, the binder shows them to `FirstUseTyping::BeforeMeeting`.
  A parameter that was typed by another use gets `42P08` if a peer is of another kind: text, boolean or the rest.
  The kind had more members: dates and booleans beside text, a number beside a boolean, rows, `lag`'s default, and
  `INSERT (price, s) VALUES ($1, $1)`, which stored `1e2` as the text `100`.
- **Not changed:** a parameter that is text, or that no one type fits, is read at each use like a string literal.
  The manual promises that, and it converts no column. What is computed from a parameter, such as `$1 + 1`, `(SELECT $1)`
  or `ANY(ARRAY[$1])`, is a value like any other. It meets its peers by DuckDB's rules, as the column `qty` would.
- **Test:** tests/differential/test_parameters.py compares 24 forms, each with 132 pairs of types, with PostgreSQL.
