# 285. `varve up` right after the loss of the folder, or of `run/`, failed

- **Found by** the tester of the operator's tools, a model. It is the rest of bugs 210 and 221.
- **Shown:** after `rm -rf D`, `up` stalled for 120 s. After the loss of `run/` it found its ports taken, and `down` could
  leave nodes running. After a move it reported that the supervisor had ended.
- **Cause:** nodes put their locks back within 500 ms. Only `down` waited, for a fixed time, and only if the supervisor's
  lock was missing, which is back first. After a move, `up` took the nodes that were about to end for its own.
- **Fix:** every command that starts or stops nodes first waits, for at most 10 s, while a process whose `--lock-file` is
  in `run/` runs without that lock. `up` stops nodes whose `--lock-file` no longer leads to their lock.
- **Not chosen:** a fixed wait. A deleted folder leaves no trace, so every first `up` would have paid it.
- **Cost:** those commands read the command lines of the user's processes.
- **Test:** `test_up_before_the_locks_are_back_starts_one_cluster` and `test_up_right_after_a_move_replaces_the_nodes` in
  tests/integration/failures/test_lost_folders.py.
