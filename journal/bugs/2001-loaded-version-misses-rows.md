# 2001. A filter on `_loaded_version` missed rows that their own transaction had rewritten

- **Found by:** the tester who recorded requests under faults, a model.
- **Seen:** 54,240 rows of a load of 300,000, once a worker had the file's footer.
- **Cause:** a rewrite of an uncommitted file stores NULL for the version, which means the file's own. `PlanUnit` knew
  that. `FlagEmptyUnits` took the stored bounds, and declared the row groups empty.
- **Fix:** both ask one `BoundsOf`, which gives the implied values. The integer bounds that a footer keeps serve no
  hidden column, since its values depend on the entry.
- **Test:** `test_a_load_that_its_transaction_corrected_is_found_by_its_version` in
  tests/integration/queries/test_skipped_rows.py.
- **Cost:** none measured.
