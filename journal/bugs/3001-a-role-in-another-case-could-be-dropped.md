# A role that a policy names as `lower('R')` could be dropped

- **Found** as a lead by an earlier tester, and repeated by the fixer of access, both models.
- **Shown:** under `NOT pg_has_role(lower('R'), 'member')`, the drop opened every row.
- **Cause:** a name counts as written if the condition's text has it, which was judged with its case.
- **Fix:** the case is ignored. A name that is put together from parts is still looked up at each read, as one from a column is.
- **Test:** in tests/integration/access/test_named_objects.py.
