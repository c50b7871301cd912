# A reader's schema stood in for one that a policy names

- **Found** as a lead by an earlier tester, and repeated by the fixer of access, both models.
- **Shown:** under `has_schema_privilege('hr', 'CREATE')`, `hr` was dropped. A bound user created her own, and read every row.
- **Cause:** a condition fixed the tables and roles that it names, but no `regnamespace`.
- **Fix:** it notes by which version the schema existed, and a younger one gets `3F000`. Conditions of 0.3.0 still go by the name.
- **Rejected:** refusing `DROP SCHEMA`. Anyone could then block that with a policy on a table of her own.
- **Test:** in tests/integration/access/test_named_objects.py.
