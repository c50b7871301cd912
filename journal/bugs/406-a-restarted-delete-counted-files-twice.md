# 406. A `DELETE` that started again counted files twice

- **Found by** the tester who recorded clients' requests, a model.
- **Shown:** after a worker was killed, the tag said 1,602,000 rows where 1,601,000 were deleted. The rows and
  `sys.history` were right.
- **Cause:** a statement that starts again is planned again, and each planning appended the files that it drops unread
  to one list.
- **Fix:** they are kept by ID, as the scanned files were. No cost was measured.
- **Wrong guess:** that a kill on the first output bytes would make a cluster test repeatable. It never restarted the
  statement.
- **Test:** `DistributedTest.ADeleteThatStartsOverListsOnceTheFilesThatItDropsUnread` in
  tests/unit/exec/distributed_test.cpp.
