# A policy statement that changed nothing was not checked at the commit

- **Found by** the tester who checked the record of clients' requests, a model.
- **Shown:** `BEGIN; ALTER TABLE ... ENABLE ROW LEVEL SECURITY; INSERT ...; COMMIT` succeeded beside a `DISABLE`, and its rows were open.
- **Cause:** it staged no operation, and only operations were checked.
- **Fix:** each such statement counts as a read of the table's policies, as in bug 3254.
- **Test:** tests/integration/access/test_races_of_definitions.py.
