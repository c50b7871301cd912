# 364. SQLAlchemy's division gives other values than with PostgreSQL (open)

- **Found by** the tester of connectors, a model.
- **Shown:** `age // 10` kept its fraction, and a quotient of two `Numeric(12, 2)` came back as 0.00 for 0.004.
- **Cause:** SQLAlchemy sends `//` of integers as `/`, and formats a `float8` by the operands' scale. Our `/` gives a
  `DOUBLE`, as the manual has always said.
- **Why the server cannot mend it,** from what SQLAlchemy 2.1 sent through a recording relay, with psycopg and psycopg2:
  - *By the statement.* `a // b` is sent as `SELECT t.a / t.b AS q FROM t`, which must be 2.7 for a program of the last
    release and 2 here. The quotient of `Numeric`s is `n / CAST(m AS NUMERIC(12, 2))`. Only a result of the type `numeric`
    escapes the rounding, and that would give programs with the same text a `Decimal` for their float.
  - *By the connection.* Only a pool's first one asks for the version, schema and so on. The second sent the same bytes
    as the bare driver with that text, but for SCRAM's random parts. Knowing the first would make an answer depend on
    which connection the pool lends.
  - *By our answers at connect.* None reaches `div_is_floordiv`, a constant of the dialect, or the scale of a result.
- **What helps:** `varve_engine` in docs/clients.md sends `//` for integers, and keeps a quotient's digits. It must be
  chosen, so the bug stays open for those who call `create_engine`. Setting `div_is_floordiv` to false is shorter, but
  its `FLOOR(a / b)` is a float, and inexact past 2^53.
- **Test:** `test_division` in tests/clients/test_sqlalchemy.py is expected to fail. The next two check the manual's
  spellings and run its function.
