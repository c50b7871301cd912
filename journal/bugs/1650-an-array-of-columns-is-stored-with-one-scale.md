# 1650. Numbers from an array of columns in FROM are stored with the places of the longest

- **Found by** reading, while 1582 was fixed.
- **Shown:** `INSERT INTO stored SELECT id, x FROM t, unnest(ARRAY[id * 1.0, 2.50]) x` fills a bare `numeric`, whose text is then
  `1.00` for PostgreSQL's `1.0`. The values are right. With over 8 places, what needs them is refused.
- **Cause:** a lateral `unnest` is a table function with one column, and gets no companion.
- **Fix:** it stores "unknown", as on every other route that cannot be followed, so text and averages ask for `round` (1351).
- **Rejected:** pairing the numbers with their places while binding, as for constants. That would ask for the places of outer columns even
  where nothing needs them, and be refused.
- **Test:** `test_a_table_keeps_the_places_of_an_array_of_columns_or_knows_that_it_lacks_them` in tests/dialect/test_array_places.py.
