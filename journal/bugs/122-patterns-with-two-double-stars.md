# 122. A pattern with `**` twice skipped objects

- **Found by** the tester of files, a model.
- **Shown:** `sales/**/year=2026/**/*.csv` loaded two of five objects, and was acknowledged.
- **Cause:** two calls of `fnmatch` imitated `**`. Only the first `**/` could stand for no folder, and then the second
  stopped at slashes.
- **Fix:** a matcher of our own (`key_pattern.cpp`), in time proportional to pattern times key. `?` is now one
  character, not one byte.
- **Test:** `test_a_pattern_loads_all_that_it_matches` in tests/integration/loads/test_objects_of_loads_and_exports.py.
