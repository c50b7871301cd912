# 1582. The numbers of a constant array all get the places of the longest (open)

- **Found by** a model that compared stored places with PostgreSQL's.
- **Shown:** `SELECT x::text FROM unnest(ARRAY[1.0, 2.50]) x` gives `1.00` for PostgreSQL's `1.0`. An array that is a parameter is
  alike, and a table keeps those zeros. The values are right. But if one number has over 8 places, the others' quotients can
  have more digits than PostgreSQL's.
- **Cause:** a list has one scale, and these two kinds are constants before places are followed.
- **Fixed:** `unnest` in `FROM` also forgot the places of an array that was made from columns, so its quotients ended early. That
  is now refused, as in the select list (1351).
- **Rejected:** refusing every constant array that has a zero at a number's end. `INSERT ... SELECT unnest($1)` is how drivers
  load, and no column that was filled so could then be averaged.
- **Not tried:** a list of places beside each list of numbers.
- **Test:** `test_the_numbers_of_a_constant_array_keep_their_places` in tests/dialect/test_row_places.py is expected to fail.
