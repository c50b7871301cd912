# A restored database called refused versions readable

- **Found by** the tester of the operator's tools, a model.
- **Shown:** `sys.history.readable` was true for a version before the backup's, which gets `72000`.
- **Cause:** the fix of bug 2802 added a first version, which `FindReadableRanges` ignored.
- **Fix:** it heeds it.
- **Test:** the first in tests/integration/access/test_rebuilds_and_drops.py.
