# 7123. A large read waits for its coordinator's hung disk

- **Found by** the tester of the record, a model.
- **Shown:** a sorted read of 400,000 rows hung past its timeout, until the connection was closed 30 s later.
- **Cause:** `ResultSpool::Add` writes on the reader's thread, and does not ask whether the disk is known to hang. That is what the test shows. The finder's
  smaller read wrote no such file on a cluster of the tests, so it may wait elsewhere, such as for the query's scratch folder.
- **Open.** No fix was tried.
- **Test:** `test_a_large_read_does_not_wait_for_a_disk_that_is_known_to_hang` in tests/integration/failures/test_troubled_coordinator.py is expected to fail.
