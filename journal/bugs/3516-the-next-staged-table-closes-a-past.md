# 3516. The next staged table closes a past

- **Found by** the tester of the last fixes to access and loads, a model.
- **Shown:** each rebuild dropped `sales`, renamed `staging` to it and created `staging` again, in one transaction. A reader
  with grants only on `sales` got `42501` for its past. 0.3.0 answered.
- **Cause:** the new `staging` takes a place of the same table, before that hands on `sales`. `IsPassing` passes over only later
  takers.
- **Fix:** the rule of bug 3560. While the name that is read is in use, a name that the table left before the user's grant asks for
  no grant. If tables are granted while they are staged, the next staged one needs its grant too (bug 3817).
- **Why no rule is exact:** `DROP b; a TO b; CREATE a` is this rebuild of `b`, and also a rebuild of `a` that keeps a backup as `b`. So
  whatever opens `sales AT (...)` in the first opens `backup AT (...)` in the second. Likewise, a stranger in a rebuilt table's spare
  name looks like a published table after a staging name was swapped. The rule therefore closes in doubt, with two limits,
  which are open as bugs 3962 and 3964:
  - While a table that the user may read has a spare name, that name's past can miss the published table's policies: if that was created
    anew under its free name and has left it, or if the old table was swapped out of the spare name and dropped under the published one.
  - A table with other policies closes the published name's past while it has one of the spare names.
- **Test:** in tests/integration/access/test_exchanged_names.py.
