# A Parquet struct whose first field had no name loaded by position

- **Found by** the tester of connectors, a model.
- **Shown:** `{"": 1, "qty": 2}` became a quantity of 1 and a price of 2.
- **Cause:** DuckDB takes such a struct for one without names. It casts that by position, and back too, so the check saw no change.
- **Fix:** `TryCastExactly` refuses a value with a nameless field at any depth and place. We first meant to let JSON take it, but DuckDB's cast drops the names there too.
- **Cost:** none.
- **Test:** `test_a_field_without_a_name_fills_no_other` in tests/integration/loads/test_odd_names_and_values.py.
