# A stranger under the same spare name closes a rebuilt table's past

- **Found by** the tester of the fixes to access, a model.
- **Shown:** `sales` is rebuilt through the name `old`, and another table later passes through `old`. Readers who may not
  read that one get `42501` for the past of `sales`.
- **Cause:** the fix of bug 2720. `Tables::SuccessorsOf` counts a later rename onto any name that the table had.
- **Fix:** the record of bug 2972 tells that the table was moved aside for a successor. Who later takes the name under which
  it was dropped counts only for its versions under that name.
- **Rejected:** one successor for each table. A table that is promoted from `staging` to `sales` while a new `staging` is made
  has two places, and the second is the one that matters.
- **Test:** in tests/integration/access/test_rebuilds_and_drops.py.
