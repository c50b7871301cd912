# 221. `varve down` right after `run/` was deleted left the workers running

- **Found by** the developer of the store, a model, from a tester's lead.
- **Shown:** The workers outlived `down`.
- **Cause:** Only `run/` named them, and they put their locks back up to 500 ms later.
- **Fix:** `down` waits a second for the locks, and finds workers by their folders too. It bars each, so one that is
  slower ends itself.
- **Test:** `test_down_before_the_locks_are_back_leaves_no_worker` in tests/integration/failures/test_lost_folders.py. A first
  form, which paused no node, passed without the fix.
