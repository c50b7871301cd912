# 3464. Statements that a full store allows use up its reserve

- **Found by** the tester of the fixes to nodes, a model, with a real MinIO on a file system of 40 MB.
- **Shown:** once the idle log had used its room, twelve grants and revocations left none of the reserve's small objects in one
  run, and two in another. With none, `DROP TABLE` got `40003` and freed nothing.
- **Cause:** by reading, each such statement has an object released, and idle rounds then take the rest of its room. The fix of
  [3313](3313-idle-slots-take-a-block-each.md) keeps them only from releasing one themselves.
- **Fix:** none was tried yet.
- **Test:** expected to fail in tests/integration/store/test_full_store.py.
