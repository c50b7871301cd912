# 364. SQLAlchemy's division gives other values than with PostgreSQL

- **Found by** the tester of connectors, a model.
- **Shown:** `age // 10` kept its fraction, and a quotient of two `Numeric(12, 2)` came back as 0.00 for 0.004.
- **Cause:** SQLAlchemy sends `//` of integers as `/`, and formats a `float8` by the operands' scale. Our `/` gave a
  `DOUBLE`.
- **Why the server cannot tell SQLAlchemy from older programs,** from what SQLAlchemy 2.1 sent through a recording relay, with psycopg and psycopg2:
  - *By the statement.* `a // b` is sent as `SELECT t.a / t.b AS q FROM t`, which must be 2.7 for a program of the last
    release and 2 here. The quotient of `Numeric`s is `n / CAST(m AS NUMERIC(12, 2))`. Only a result of the type `numeric`
    escapes the rounding, and that would give programs with the same text a `Decimal` for their float.
  - *By the connection.* Only a pool's first one asks for the version, schema and so on. The second sent the same bytes
    as the bare driver with that text, but for SCRAM's random parts. Knowing the first would make an answer depend on
    which connection the pool lends.
  - *By our answers at connect.* None reaches `div_is_floordiv`, a constant of the dialect, or the scale of a result.
- **Fix:** the setting `dialect` tells them apart. In PostgreSQL's, the default of a new database, `/`
  [means what SQLAlchemy expects](../postgres-numbers.md). The manual's `varve_engine`, which changed SQLAlchemy's
  compiler, is gone.
- **Test:** `test_division` in tests/clients/test_sqlalchemy.py.
