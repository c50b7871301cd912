# 3514. A name loses its renamed table's loads

- **Found by** the tester of the last fixes to access and loads, a model.
- **Shown:** a renamed table loaded an object, was copied, and was then restored, or replaced and filled in one commit. The copy
  got the old name, and `ONLY_NEW` doubled the object's rows. A build from before the fix of bug 3406 refused that. It is the
  same if the table was replaced by an empty one before its load. 0.3.0 doubles them in each case.
- **Cause:** `EarlierTables::Following` overwrites the name's record with the table's newest. It misses a replacement that has
  no record yet.
- **Fix:** none was tried yet.
- **Test:** expected to fail in tests/integration/loads/test_records_of_replaced_tables.py.
