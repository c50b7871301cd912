# 3460. `UNDROP` took a longer retention back

- **Found by** the tester of the fixes to nodes, a model. No release had it.
- **Shown:** after a replacement, a longer retention, a rename and `UNDROP`, the first table's past went by its old retention.
- **Cause:** the fix of bug 3311 took the undropped table's old options for a change of retention.
- **Fix:** a new table only ever lengthens the retention of those that it succeeds.
- **Test:** `test_a_new_retention_reaches_the_past_before_a_rebuild` in tests/integration/store/test_leftovers.py.
