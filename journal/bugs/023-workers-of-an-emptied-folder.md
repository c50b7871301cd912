# 23. Workers of an emptied host folder never left

- **Found by** the tester of the operator's tools, a model.
- **Shown:** 70 s after a resize from 3 to 1, all three were `ready`.
- **Cause:** a worker was signalled only through its lock file, which lay in that folder.
- **Fix:** the supervisor signals its children by their process IDs. That alone would not reach adopted workers, nor help
  `varve down`, so every node also takes its lock again when the file is gone, and ends if another process has it by
  then or it was stopped on purpose. A lost list of workers is made from their locks.
- **Cost:** each node inspects its lock twice a second.
- **Test:** `test_workers_leave_and_nodes_stop_after_their_locks_were_lost` in tests/integration/failures/test_lost_node_files.py.
- **What failed:** the test showed once that a supervisor could start a second process before an adopted worker had its
  lock back. It now waits 5 s for that.
