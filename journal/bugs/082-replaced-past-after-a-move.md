# 82. A replaced table's past stayed open after a move to a closed schema

- **Found by** the tester of known issues, a model.
- **Shown:** the rows, through a grant on the old schema.
- **Cause:** the replaced table was judged by the schema in which it was dropped.
- **Fix:** it is judged by the schema of its last heir (bug 80), which the catalog keeps even when that has left
  retention.
- **Test:** `test_a_replaced_past_moves_with_its_table` in tests/integration/access/test_past_rights.py, and
  `test_grants_on_the_past_outlast_the_tables_in_between` in tests/integration/versions/test_expired_neighbours.py.
