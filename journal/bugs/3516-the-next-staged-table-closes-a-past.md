# 3516. The next staged table closes a past

- **Found by** the tester of the last fixes to access and loads, a model.
- **Shown:** each rebuild dropped `sales`, renamed `staging` to it and created `staging` again, in one transaction. A reader
  with grants only on `sales` got `42501` for its past. 0.3.0 answered.
- **Cause:** the new `staging` takes a place of the same table, before that hands on `sales`. `IsPassing` passes over only later
  takers.
- **Fix:** none was tried yet.
- **Test:** expected to fail in tests/integration/access/test_exchanged_names.py.
