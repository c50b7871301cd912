# 3517. A name with "time" ties a condition to a time zone

- **Found by** the tester of the last fixes to access and loads, a model.
- **Shown:** a table with the policy `overtime = 2` was rebuilt with the same policy in another time zone. Its past gave
  `42501`. No release had it.
- **Cause:** since the fix of bug 3372, `NeedsOf` looks for those four letters anywhere in the text.
- **Fix:** none was tried yet.
- **Test:** expected to fail in tests/integration/access/test_exchanged_names.py.
