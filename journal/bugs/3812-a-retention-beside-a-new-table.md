# 3812. A retention that was set with a new table missed its name's past

- **Found by** the tester of the fixes to access, a model. 0.3.0 has it too.
- **Shown:** after a drop, `CREATE TABLE` and `SET (retention = '30d')` kept the earlier past only in two transactions.
- **Cause:** a retention counted as set only if it differed from a committed one.
- **Fix:** the write notes that it sets one.
- **Test:** `test_a_new_retention_reaches_the_past_before_a_rebuild` in tests/integration/store/test_leftovers.py.
