# 7301. A time after a statement's snapshot was read with that snapshot's grants

- **Found by** the tester of versions, a model, by reading.
- **Shown:** only in a unit test. A statement that names a time after its own start could read rows that were committed
  after a `REVOKE`.
- **Cause:** newer revocations were heeded only at the start of each statement.
- **Fix:** whenever a time gives a later version, the snapshot heeds the newest users.
- **Test:** `ATimeAfterTheSnapshotIsReadWithTheGrantsOfThatTime` in tests/unit/catalog/late_reads_test.cpp.
