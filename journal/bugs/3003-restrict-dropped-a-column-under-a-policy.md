# `RESTRICT` dropped a column that a policy's subquery needs

- **Found** as a lead by an earlier tester, and repeated by the fixer of access, both models.
- **Shown:** `ALTER TABLE access DROP shop RESTRICT` succeeded, and bound users got `42703`.
- **Cause:** only views were bound again to see what the drop breaks.
- **Fix:** the policies that read the table are too.
- **Test:** in tests/integration/access/test_named_objects.py.
