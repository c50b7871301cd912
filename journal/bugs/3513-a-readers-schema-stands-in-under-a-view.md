# 3513. A reader's schema stands in under a policy's view

- **Found by** the tester of the last fixes to access and loads, a model.
- **Shown:** a policy read a view with `has_schema_privilege('hr', 'CREATE')`. Once `hr` was dropped, a reader created her own
  and saw all rows. 0.3.0 has it too.
- **Cause:** the fix of bug 3000 notes a schema only while a policy is bound, so the view has no such note.
- **Fix:** none was tried yet.
- **Test:** expected to fail in tests/integration/access/test_exchanged_names.py.
