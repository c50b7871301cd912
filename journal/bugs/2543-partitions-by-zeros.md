# 2543. Equal numbers with different zeros got a partition each

- **Found by** the tester of the fixes to loads, a model. `1.5` and `1.50` alternated, with a file for each change.
  It was never released.
- **Cause:** rows are sorted by the number, but the fix of bug 2126 made the folder from its text with zeros.
- **Fix:** a folder's number has no last zeros.
- **Cost:** a partition's `1.50` loads back as `1.5`, as it did from CSV in 0.3.0.
- **Test:** `test_equal_numbers_share_one_partition` in tests/integration/loads/test_exports_for_others.py.
