# 175. A column's `GRANT` that committed after a `RESTORE` opened another column

- **Found by** a tester of the fixes, a model.
- **Shown:** a grant on `city` opened `salary`.
- **Cause:** the operation names the column by its ID, which a restore from another table gives to another.
- **Fix:** grants, comments and `cluster_by` get `40001` if the table's columns have changed since the writer's
  snapshot.
- **Test:** `test_what_names_a_column_conflicts_with_a_restore` in tests/integration/access/test_past_rights.py.
