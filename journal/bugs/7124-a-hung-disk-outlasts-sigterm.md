# 7124. A node whose disk hung did not end on SIGTERM

- **Found by** the tester of the record, a model.
- **Shown:** a coordinator with a drain limit of 2 s, and a worker, still ran 70 s after the signal.
- **Cause:** only a replica's end had a deadline. The others joined threads that waited for the disk.
- **Fix:** a coordinator ends 4.5 s after its drain limit at the latest, and a worker 59 s after the signal.
- **Not done:** the thread that waits for the signal also looks at the node's lock file. By reading, it would not notice the signal if even
  `stat` of that file hangs.
- **Test:** `test_a_coordinator_that_waits_for_its_disk_ends_on_sigterm` in tests/integration/failures/test_troubled_coordinator.py. The worker's deadline has none.
