# 3818. Two sessions give one name twice

- **Found by** a tester of the fixes of access, a model, while trying the fix of bug 3007.
- **Shown:** a transaction created an index or summary, or brought one back by `RESTORE` or `UNDROP`. Another session gave that name to
  one of another table. Both committed, and `DROP` of the name then worked twice. 0.3.0 has it too, except by `RESTORE`.
- **Cause:** only the statement checked the name, at its snapshot.
- **Fix:** a commit gets `40001` if it gives a name that another table of the schema has taken since.
- **Cost:** such a commit goes through all tables once.
- **Test:** `test_two_sessions_do_not_give_two_indexes_one_name` in tests/integration/access/test_exchanged_names.py.
