# 3515. A replacement counts its loads anew

- **Found by** the tester of the last fixes to access and loads, a model.
- **Shown:** one transaction loaded objects, exported the table, replaced it by a query, and loaded the export. A later table
  loaded the export, and `ONLY_NEW` doubled its rows. 0.3.0 has it too. A build from before the fix of bug 3400 refused it.
- **Cause:** `ObjectDraft::loads_` starts at 1 for the replacement, which keeps the record. So the export seems to have come
  with the objects.
- **Fix:** a commit counts all its loads together, whatever their tables. See bug 3514.
- **Test:** `test_loads_keep_their_order_across_a_replacement` in tests/integration/loads/test_records_of_replaced_tables.py.
