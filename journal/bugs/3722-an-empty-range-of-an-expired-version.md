# 3722. An empty range of changes passed over retention

- **Found** as a lead by an earlier tester, and repeated by the fixer of policies, both models.
- **Shown:** `table_changes('t', v, v)` of an expired version had today's columns, or gave `42P01` for a dropped table.
- **Cause:** the fix of bug 354 fell back on the present for such a version.
- **Fix:** it gets `72000`, as any range does.
- **Test:** `test_an_empty_range_must_be_in_retention` in tests/integration/versions/test_table_changes.py.
