# A Parquet field fills another one

- **Found by** the tester of the fixes to loads and the store, a model.
- **Shown:** of a struct's fields `price` and `Price`, the second fills `price_1`. 0.3.0 has it too.
- **Cause:** the fix of bug 2744 takes only top-level names from the footer.
- **Fix:** none was tried yet. It could compare the names at every depth.
- **Test:** expected to fail in tests/integration/loads/test_rebuilds_and_nested_values.py.
