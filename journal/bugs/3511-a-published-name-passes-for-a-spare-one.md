# 3511. A published name passes for a spare one

- **Found by** the tester of the last fixes to access and loads, a model.
- **Shown:** one transaction renamed a protected `staging` to the free name `sales`, and another table to `staging`. A later one
  of that form dropped `sales` and put an unprotected table there, without `55000`. 0.3.0 has it too. A build from before the
  fix of bug 3374 refused it.
- **Cause:** `MovedAside` holds for any table whose old name another takes, so `NoteSpareNames` marks `sales`.
- **Fix:** none was tried yet.
- **Test:** expected to fail in tests/integration/access/test_exchanged_names.py.
