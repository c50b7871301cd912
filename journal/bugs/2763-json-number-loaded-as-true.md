# 2763. A JSON number was loaded as `true`

- **Found by** the tester of loads and clients, a model.
- **Shown:** `2` or `0.5` in a Parquet JSON column filled a `boolean`.
- **Cause:** JSON is not cast back, and no check of its text covered that type.
- **Fix:** only 0 and 1 fit.
- **Test:** `test_a_json_number_does_not_become_true` in tests/integration/loads/test_odd_names_and_values.py.
