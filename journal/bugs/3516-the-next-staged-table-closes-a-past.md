# 3516. The next staged table closes a past

- **Found by** the tester of the last fixes to access and loads, a model.
- **Shown:** each rebuild dropped `sales`, renamed `staging` to it and created `staging` again, in one transaction. A reader
  with grants only on `sales` got `42501` for its past. 0.3.0 answered.
- **Cause:** the new `staging` takes a place of the same table, before that hands on `sales`. `IsPassing` passes over only later
  takers.
- **Fix:** the rule of bug 3560. While the name that is read is in use, only its own holders need a grant.
- **Why no rule is exact:** `DROP b; a TO b; CREATE a` is this rebuild of `b`, and also a rebuild of `a` that keeps a backup as `b`. So
  whatever opens `sales AT (...)` in the first opens `backup AT (...)` in the second. Likewise, a stranger in a rebuilt table's spare
  name looks like a published table after a staging name was swapped. The rule is therefore exact for the name that is read, and
  closes in doubt for the others, with two limits:
  - While a table that the user may read has a spare name, that name's past asks for no grant on the published table. It misses that
    table's policies if the published name is free, or the old table was dropped under it, unless a protected one has had the spare name since.
  - A table with other policies closes the published name's past while it has one of the spare names.
- **Test:** in tests/integration/access/test_exchanged_names.py.
