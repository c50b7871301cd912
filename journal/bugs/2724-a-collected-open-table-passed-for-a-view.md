# 2724. A collected open table passed for a view

- **Found** by the tester of access, a model.
- **Shown:** a name that had been opened on purpose got `55000` again once its last table was collected.
- **Cause:** the rule for swaps passes over views, and took any collected holder for one.
- **Fix:** a name's record notes that its holder was a table.
- **Cost:** a field in format 4.
- **Test:** `test_a_name_stays_open_once_its_open_table_is_collected` in tests/integration/access/test_taken_names.py.
