# 2022. A float parameter that was cast to `numeric` stayed a float

- **Found by** the tester of clients, a model.
- **Shown:** `round(price * $1::numeric, 2)` with psycopg's 1.15 stored 4.71 for 4.72.
- **Cause:** the cast of a parameter was left to the binder, which picks the type that holds the value. For a float that
  is the float.
- **Fix:** a resolver around that cast makes exact numbers of floats, and of arrays of them. The cast stays, since it
  types an untyped parameter.
- **Test:** `test_it_gives_the_same_values` in tests/differential/test_declared_parameters.py.
