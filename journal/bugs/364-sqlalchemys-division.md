# 364. SQLAlchemy's division gives other values than with PostgreSQL (open)

- **Found by** the tester of connectors, a model.
- **Shown:** `age // 10` kept its fraction, and a quotient of two `Numeric(12, 2)` came back as 0.00 for 0.004.
- **Cause:** SQLAlchemy sends `//` of integers as `/`, and formats a `float8` by the operands' scale. Our `/` gives a
  `DOUBLE`, as the manual has always said.
- **Not fixed, and no change was tried:** the server gets the same text as from a user who means our `/`. PostgreSQL's
  meaning would silently change those users' answers. A setting that chooses the meaning, or a dialect for SQLAlchemy,
  would mend it, and each is a feature.
- **Test:** `test_division` in tests/clients/test_sqlalchemy.py is expected to fail. The next checks the manual's spellings.
