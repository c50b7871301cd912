# 7125. A tag outlasted its `RETAIN` while the store was away

- **Found by** the tester of the record of requests, a model.
- **Shown:** it served 12 s after its end, while versions expired on time.
- **Cause:** the overdue round was played on the tables only.
- **Fix:** it is played on the tags too, for new snapshots and for the check of a tagged version.
- **Not covered:** a tag that no round has seen yet, which is bug 7302.
- **Test:** `ATagEndsOnTimeWhileTheLogGetsNoRound` in tests/unit/catalog/late_reads_test.cpp.
