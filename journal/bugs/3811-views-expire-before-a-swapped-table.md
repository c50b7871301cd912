# 3811. A view expired before the table that it read

- **Found by** the tester of the fixes to access, a model. 0.3.0 has it too.
- **Shown:** after a swap and a longer retention, the old table's past was kept, but not that of its views.
- **Cause:** views went by their tables' own retentions, and not by the one that the fix of bug 3461 gives through a name.
- **Fix:** that counts too.
- **Test:** `test_a_new_retention_reaches_the_past_before_a_rebuild` in tests/integration/store/test_leftovers.py.
