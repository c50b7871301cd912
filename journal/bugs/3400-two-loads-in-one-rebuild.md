# 3400. A rebuild with two loads in one transaction ran only once

- **Found by** the tester of the fixes to loads and repeats, a model.
- **Shown:** its second run got `55000`, with no object changed. It was never released.
- **Cause:** the fix of bug 2952 knew the order of loads only by their versions.
- **Fix:** an entry also has its load's number within the transaction.
- **Cost:** that takes four bits, so a sixteenth load stays in doubt.
- **Test:** `test_a_rebuild_from_two_folders_can_run_again` in tests/integration/loads/test_reloads_and_streams.py.
