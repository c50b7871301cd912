# 3818. Two sessions give one name twice (open)

- **Found by** a tester of the fixes of access, a model, while trying the fix of bug 3007.
- **Shown:** a transaction created an index or summary, or brought one back by `RESTORE` or `UNDROP`. Another session gave that name to
  one of another table. Both committed, and `DROP` of the name then worked twice. 0.3.0 has it too, except by `RESTORE`.
- **Cause,** not traced: it seems that only the statement checks the name, and the commit does not.
- **Fix:** none was tried.
- **Test:** expected to fail in tests/integration/access/test_exchanged_names.py.
