# A drop and a new use of its object both committed

- **Found by** the tester who checked the record of clients' requests, a model.
- **Shown:** `DROP ROLE` beside a `CREATE POLICY` that names it, and `DROP TABLE ... RESTRICT` beside `CREATE VIEW`.
- **Cause:** the coordinator checked these at its snapshot alone.
- **Fix:** the catalog now sees the roles in conditions too, and checks both orders at the commit. `RESTRICT` and `CASCADE` count as
  reads of an object's dependents.
- **Test:** tests/integration/access/test_races_of_definitions.py.
