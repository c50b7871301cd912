# 24. A replica ignored SIGTERM while the store was silent

- **Found by** the tester of the operator's tools, a model.
- **Shown:** with the store paused and a commit under way, a replica took 28 s to end.
- **Cause:** it joined the threads that were still retrying their requests.
- **Fix:** a replica has nothing to finish, so its process ends 2 s after the signal at the latest.
- **Wrong guess:** the first test sent the signal 1 s after the commit, and passed without the fix. The retries start
  only when the single attempt to create the slot has timed out.
- **Test:** `test_a_replica_ends_while_the_store_is_silent` in tests/integration/failures/test_lost_node_files.py.
