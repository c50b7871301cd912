# 1651. The alias of a function in FROM is a row, if its column has another name

- **Found by** a comparison with PostgreSQL, while 1582 was fixed.
- **Shown:** `SELECT u FROM unnest(ARRAY[1, 2]) u(x)` gives `(1)` for PostgreSQL's `1`. So does `generate_series`. Both `SELECT x`
  and the same query without `(x)` are right.
- **Cause:** the binder takes any table's name for its whole row. In PostgreSQL, that of a function with one value is the value.
- **Fix:** such a name is marked, and becomes the value if the binder has found no column for it.
- **Test:** `test_the_alias_of_a_function_is_its_value` in tests/dialect/test_array_places.py.
