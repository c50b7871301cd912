# 2761. A last line `\.` of a stored CSV was dropped

- **Found by** an earlier tester, a model, as a lead. The test then showed it.
- **Shown:** `COPY` from the store with `FORMAT csv` lost that row of a file of one column.
- **Cause:** it counted as the end marker, as it did in PostgreSQL up to 17.
- **Fix:** in a stored file of one column it is a value. From a client it stays a marker, since psql up to 17 sends a
  script's.
- **Test:** `test_an_end_marker_is_a_value_in_a_stored_csv_of_one_column` in
  tests/integration/loads/test_odd_names_and_values.py.
