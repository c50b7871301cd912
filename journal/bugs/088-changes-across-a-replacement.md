# 88. `table_changes` invented rows across `CREATE OR REPLACE`

- **Found by** the tester of writes, a model.
- **Shown:** every row as deleted with a NULL that it never had.
- **Cause:** the old table's files were read with the new table's columns, which lacked the default of an added column.
- **Fix:** as for bug 78: there is one scan for each way of reading files.
- **Test:** `test_a_replaced_tables_rows_keep_the_default_that_they_got` in tests/integration/versions/test_table_changes.py.
- **What failed:** each scan first looked the range up again. With 1,200 replacements in 600 layouts that took 42 s, so
  the statement now keeps its scans, and it takes 1.1 s.
