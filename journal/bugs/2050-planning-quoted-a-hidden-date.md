# 2050. An error of planning quoted a hidden date

- **Found by** the tester of grants and policies, a model.
- **Shown:** `SELECT epoch_ns(due)` failed with a date of a hidden row, and so did an administrator's query whose
  `WHERE` left that row out.
- **Cause:** DuckDB ran the function on the column's bounds, and let it throw.
- **Fix:** a patch takes such an error for no statistics. Since [2044](2044-failures-told-a-hidden-value.md), a bound
  user's plan has no bounds at all.
- **Test:** `test_planning_fails_on_no_bound_of_a_column` in tests/integration/access/test_hidden_rows.py.
