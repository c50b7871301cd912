# 3511. A published name passes for a spare one

- **Found by** the tester of the last fixes to access and loads, a model.
- **Shown:** one transaction renamed a protected `staging` to the free name `sales`, and another table to `staging`. A later one
  of that form dropped `sales` and put an unprotected table there, without `55000`. 0.3.0 has it too. A build from before the
  fix of bug 3374 refused it.
- **Cause:** `MovedAside` holds for any table whose old name another takes, so `NoteSpareNames` marks `sales`.
- **Fix:** a name that is protected stays so. Only one that no protected table has left, except as a spare one, can become spare.
- **Left:** if every table that ever had `sales` got it in such a transaction, and already protected, it still passes for spare. That is
  the history of bug 3374 with other names, which docs/security.md allows, so no rule can refuse one and not the other.
- **Rejected:** no spare names at all. dbt could then not rebuild a model whose row security had been turned off.
- **Test:** in tests/integration/access/test_exchanged_names.py.
