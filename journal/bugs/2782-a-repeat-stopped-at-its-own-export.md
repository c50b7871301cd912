# 2782. A repeat stopped at its own export

- **Found by** the tester of loads and the dialect, a model, as a lead.
- **Shown:** the repeat of a write that an export follows got `58P02`, and so never learned that it was committed.
- **Cause:** the export looked at its destination before its query was admitted.
- **Fix:** it is admitted first, and so gets `25V01` like any query after a skipped write.
- **Limit:** an export before the first write sees the present, as all such queries do, and still gets `58P02`.
- **Test:** `test_a_repeat_that_exports_its_rows_is_told_of_the_commit` in
  tests/integration/loads/test_objects_of_loads_and_exports.py.
