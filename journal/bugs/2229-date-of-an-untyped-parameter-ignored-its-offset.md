# 2229. `date($1)` ignored the offset of an untyped parameter

- **Found by** the tester of clients, a model.
- **Shown:** in Berlin, `date($1)` of `2026-01-01T23:30:00.000+00:00` was January 1, so a `DELETE` took the wrong day.
- **Cause:** the parser makes a cast of `date(x)`, and the parameter took that cast's type. PostgreSQL calls the
  function of an instant.
- **Fix:** in the dialect `postgres` such a parameter is a `timestamptz`.
- **Test:** `test_types_and_answers_are_postgresql_s` in tests/differential/test_parameters.py.
