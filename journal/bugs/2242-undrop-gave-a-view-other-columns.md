# 2242. `UNDROP` gave a view or policy other columns

- **Found by** the tester of the operator's tools, a model.
- **Shown:** one transaction swapped two columns' names and dropped the table. After `UNDROP`, another table's policy
  opened the wrong store.
- **Cause:** the ties kept that transaction's names, and `UNDROP` brings back the last committed ones.
- **Fix:** the drop turns the ties back to the committed columns, also to those that its transaction had dropped.
- **Test:** `test_an_undrop_gives_a_view_its_columns_of_before_that_transaction` in
  tests/integration/versions/test_what_comes_back.py.
