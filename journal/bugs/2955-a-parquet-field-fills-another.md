# A Parquet field fills another one

- **Found by** the tester of the fixes to loads and the store, a model.
- **Shown:** of a struct's fields `price` and `Price`, the second fills `price_1`. 0.3.0 has it too.
- **Cause:** the fix of bug 2744 takes only top-level names from the footer.
- **Fix:** the footer's names are compared at every depth. A column with such fields gets `42701`, unless the load leaves it out.
- **Cost:** such a file no longer makes a new table with a field `Price_1`.
- **Test:** `test_a_parquet_field_that_differs_in_case_fills_no_other` in tests/integration/loads/test_rebuilds_and_nested_values.py.
