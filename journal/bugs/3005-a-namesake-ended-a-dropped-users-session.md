# A new user could end the session of a dropped namesake

- **Found** as a lead by an earlier tester, and repeated by the fixer of access, both models.
- **Shown:** by `pg_terminate_backend`. That session could only get `28000` by then.
- **Cause:** a signal named its user without the ID.
- **Fix:** it has both, also between coordinators.
- **Test:** in tests/integration/access/test_named_objects.py.
