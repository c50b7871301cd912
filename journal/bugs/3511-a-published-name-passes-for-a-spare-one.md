# 3511. A published name passes for a spare one

- **Found by** the tester of the last fixes to access and loads, a model.
- **Shown:** one transaction renamed a protected `staging` to the free name `sales`, and another table to `staging`. A later one
  of that form dropped `sales` and put an unprotected table there, without `55000`. 0.3.0 has it too. A build from before the
  fix of bug 3374 refused it.
- **Cause:** `MovedAside` holds for any table whose old name another takes, so `NoteSpareNames` marks `sales`.
- **Fix:** a name that is protected stays so. Only one that no protected table has left, except as a spare one, can become spare.
- **Second fix:** a spare name is free only once its table's drop has been committed. So no commit replaces a live protected table by an
  open one. Writes that were logged before keep their outcome (`kRules` is 5).
- **Cost:** a swap of an open table that drops a protected backup in the same transaction gets `55000`. Drop that first, or say `DISABLE`.
- **Left:** after a committed drop, it still passes for spare if every table that ever had `sales` got it in such a transaction.
  `staging TO sales; waiting TO staging | DROP sales | fresh TO sales; later TO fresh` should be refused, but is
  `sales TO old; new TO sales | DROP old | items TO old; next TO items` with other names, which bug 3374 needs to work.
- **Rejected:** no spare names at all. dbt could then not rebuild a model whose row security had been turned off.
- **Tests:** in tests/integration/access/test_exchanged_names.py, and `test_a_name_to_which_tables_only_ever_moved_up_is_protected` in
  test_spare_names.py, whose second case is expected to fail.
- **Status:** Fixed with [families of names](../families-of-names.md): no name is spare any more.
