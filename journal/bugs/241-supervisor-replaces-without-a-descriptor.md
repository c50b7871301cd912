# 241. A supervisor without a descriptor ended when it replaced an adopted worker

- **Found by** a developer, a model, reading for more of bug 223's kind.
- **Shown:** On default sizes, a restarted supervisor ended when the warehouse grew while it had no descriptor.
- **Cause:** The fix of bug 207 replaces adopted workers too. Their process IDs are read from lock files, and that step
  had no handler.
- **Fix:** The step logs the failure and is tried again. A worker counts as draining only once it has had the signal.
- **Test:** `test_a_supervisor_waits_to_replace_an_adopted_worker` in tests/integration/failures/test_no_descriptors.py.
