# 3402. Commits named none of the rows that they had read

- **Found by** the tester of the fixes to loads and repeats, a model, from reading. It was never released.
- **Shown:** two racing upserts by `MERGE` both committed, and doubled a key.
- **Cause:** the edit for bug 3257 was meant to replace one line of a loop, and took out the whole loop. Its fixer had neither read
  the difference nor run the tests of writes.
- **Fix:** the loop is back.
- **Tests:** three in tests/integration/writes/test_changes_by_keys.py failed.
