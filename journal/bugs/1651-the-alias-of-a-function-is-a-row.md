# 1651. The alias of a function in FROM is a row, if its column has another name (open)

- **Found by** a comparison with PostgreSQL, while 1582 was fixed.
- **Shown:** `SELECT u FROM unnest(ARRAY[1, 2]) u(x)` gives `(1)` for PostgreSQL's `1`. So does `generate_series`. Both `SELECT x`
  and the same query without `(x)` are right.
- **Cause:** the binder takes any table's name for its whole row. In PostgreSQL, that of a function with one value is the value.
- **Not tried:** replacing the name by the column's. It must yield to a column of that name in any other table, which only the
  binder knows.
- **Test:** `test_the_alias_of_unnest_is_its_element` in tests/dialect/test_array_places.py is expected to fail.
