# 1582. The numbers of a constant array all got the places of the longest

- **Found by** a model that compared stored places with PostgreSQL's.
- **Shown:** `SELECT x::text FROM unnest(ARRAY[1.0, 2.50]) x` gave `1.00` for PostgreSQL's `1.0`. An array that is a parameter was
  alike, and a table kept those zeros. If one number had over 8 places, the others' quotients could have too many digits.
- **Cause:** a list has one scale, and these two kinds were constants before places were followed.
- **Fix:** a list of places goes beside such an array, and is unnested with it. See [row-places.md](../row-places.md#in-arrays),
  also for what is left.
- **Also fixed:** quotients and texts inside a constant array in `FROM` ignored their operands' places. A cast of `numeric[]` to
  `text[]` escaped the refusal of unknown places, since DuckDB's `IsComplete` is false for every valid decimal type.
- **Rejected:** refusing every constant array that has a zero at a number's end. `INSERT ... SELECT unnest($1)` is how drivers
  load, and no column that was filled so could then be averaged.
- **Test:** tests/dialect/test_array_places.py.
