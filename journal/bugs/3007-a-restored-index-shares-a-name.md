# A restored index shares another's name (open)

- **Found** as a lead by an earlier tester, and repeated by the fixer of access, both models.
- **Shown:** an index went with its column, and another table's took its name. After `RESTORE`, `pg_indexes` has both.
- **Cause:** unlike `UNDROP`, `RESTORE` does not call `StageFreeKeyNames`.
- **Fix:** none was tried. That call takes `ADMIN`, while `RESTORE` takes only `WRITE`, so the catalog should choose the name.
- **Test:** expected to fail in tests/integration/access/test_named_objects.py.
