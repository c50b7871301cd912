# A stranger under the same spare name closes a rebuilt table's past

- **Found by** the tester of the fixes to access, a model.
- **Shown:** `sales` is rebuilt through the name `old`, and another table later passes through `old`. Readers who may not
  read that one get `42501` for the past of `sales`.
- **Cause:** the fix of bug 2720. `Tables::SuccessorsOf` counts a later rename onto any name that the table had.
- **Fix:** none was tried yet. It could search only names that were handed straight on. The fix of 2720 stays, since a
  leak is worse.
- **Test:** expected to fail in tests/integration/access/test_rebuilds_and_drops.py.
