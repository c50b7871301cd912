# 3804. Tests took a node for an earlier process with its number

- **Found** by a failed run of CI on a busy machine: `test_down_before_the_locks_are_back_leaves_no_worker` could not pause a
  running coordinator. Earlier, a test of loads had waited 120 s in `kill_all`.
- **Cause:** psutil's `process_iter` keeps its objects by number. Where a node got the number of a process that an earlier call
  had seen, it gave the old object, which refuses all signals.
- **A wrong guess:** that the number was reused after the kill. A guard for that only hid the node that lived on, and is gone.
- **Fix:** `Cluster.processes` empties that cache first. No test changed.
- **Test:** none, since no test can choose a process's number.
- **Cost:** none.
