# 3861. A lost coordinator's temporary table kept a store full

- **Found by** the tester of the fixes to the store, a model, with a real MinIO.
- **Shown:** a temporary table filled the store, and its coordinator was killed. The table should go after 10 minutes, but the store
  was still full after 11.
- **Cause:** the notes of the coordinator's absence, one each 15 s, used up the log's room. They were then refused, and the count stood still.
- **Fix:** the count goes on in memory. It came with the fix of bug 3860, and the tester's case passed afterwards.
- **Test:** `AreCountedThoughAFullStoreRefusesTheirNotes` in tests/unit/coordinator/temporary_schemas_test.cpp.
