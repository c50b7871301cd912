# Inner lists became texts in an array or a struct

- **Found by** the tester of the fixes to loads and the store, a model.
- **Shown:** a load stored `[a, b]` as one text. 0.3.0 has it too.
- **Cause:** the fix of bug 2764 descended only lists.
- **Fix:** it descends arrays, maps and structs too.
- **Test:** in tests/integration/loads/test_rebuilds_and_nested_values.py.
