# 2137. Invalid metadata without a current snapshot loaded nothing

- **Found by** the tester of outside formats, a model. The branch `main` had a snapshot, and the load succeeded.
- **Cause:** `refs` was never read.
- **Fix:** the two must agree. An ID that is used twice, an unknown status, and a file in the wrong kind of manifest are
  refused too.
- **Test:** `test_the_current_snapshot_must_be_that_of_the_main_branch` in tests/iceberg/test_iceberg_format.py.
