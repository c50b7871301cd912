# A revoked grant on a dropped column came back

- **Found** as a lead by an earlier tester, and repeated by the fixer of access, both models.
- **Shown:** `REVOKE SELECT (amount)` got `42703` after the column was dropped, or reached only a new namesake. `RESTORE` then brought
  the column back with its grant.
- **Cause:** `REVOKE` looked only at today's columns.
- **Fix:** it also reaches the dropped columns that had that name in a retained version.
- **Test:** in tests/integration/access/test_named_objects.py.
