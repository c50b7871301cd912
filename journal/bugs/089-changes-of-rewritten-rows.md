# 89. `table_changes` swapped, invented or missed rewritten rows

- **Found by** the tester of writes, a model.
- **Shown:** values under each other's names after a `RESTORE`; a whole file as changed by a `DELETE` while a column was
  dropped; nothing for `'30 days'` to `'1 month'`.
- **Cause:** the first two are bug 78's. The third grouped rows by SQL's equality.
- **Fix:** as for bug 78, and floats, intervals and `TIMETZ`, at any depth, are also grouped by their text. A version
  that keeps files but reads them differently is compared whole, so the changes always add up to the table.
- **Test:** tests/integration/versions/test_table_changes.py, and the model of tests/integration/versions/test_random_pasts.py.
