# 346. A view's past expired before that of a table that it read under an earlier name

- **Found by** the tester of the operator's tools, a model. It is the rest of bug 251.
- **Shown:** `72000` for a replaced view of `sales AT (VERSION => 1)`, if `sales` had been renamed or dropped before the
  view was made.
- **Cause:** only tables counted that had the name while the view existed.
- **Fix:** a view records the ID of each table that it reads at a past version. Views that were logged before have none,
  so their rounds are unchanged.
- **Test:** `test_a_view_keeps_its_past_as_long_as_the_table_that_had_the_name_at_its_version` in
  tests/integration/queries/test_view_meaning.py.
