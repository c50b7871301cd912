# A clone undid another's change of a policy

- **Found by** the tester who checked the record of clients' requests, a model.
- **Shown:** a transaction cloned a table and swapped the clone in, while another commit tightened its policy. The old one was back.
- **Cause:** the clone copied the snapshot's policies, and only `CREATE OR REPLACE` checked them at the commit.
- **Fix:** a write lists the tables whose policies it has read, and gets `40001` if those have changed (`CheckDefinitionReads`).
- **First try:** every clone counted. But a table that a commit does not write is read at its snapshot, so only those count that it does.
- **Test:** tests/integration/access/test_races_of_definitions.py.
