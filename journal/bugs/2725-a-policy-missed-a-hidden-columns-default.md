# 2725. A policy missed the default of a column that grants hide

- **Found** by the tester of access, a model.
- **Shown:** with a policy on an added column that her grants leave out, a reader's sums lacked the older files, and
  `count(*)` counted hidden rows.
- **Cause:** pruning took the values of absent columns from the definition that she sees, and NULL for any other.
- **Fix:** it takes them from her rule's columns too (`ScannedColumns`).
- **Test:** `test_a_policy_reads_the_default_of_a_column_that_grants_hide` in
  tests/integration/access/test_hidden_rows.py.
