# 149. A worker that could not make a folder aborted at every start

- **Found by** the tester of suspected bugs, a model.
- **Shown:** SIGABRT, 7 times in 8 s.
- **Cause:** the thread that sets a worker up caught nothing.
- **Fix:** it waits for the disk as it does for the store. Any other failure there is logged and ends the worker with an
  error.
- **Test:** `test_a_worker_that_cannot_make_its_folders_waits` in tests/integration/cluster/test_node_folders.py.
