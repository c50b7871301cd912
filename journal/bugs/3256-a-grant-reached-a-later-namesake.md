# A grant reached a later namesake of its role

- **Found by** the tester who checked the record of clients' requests, a model.
- **Shown:** a role was dropped and created between a `GRANT` and its commit, and the new one had the grant.
- **Cause:** operations name users by name.
- **Fix:** a write gets `40001` if it grants to, gives, alters or drops a user who was created after its snapshot.
- **Test:** tests/integration/access/test_races_of_definitions.py.
