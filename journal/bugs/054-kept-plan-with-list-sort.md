# 54. A kept plan with `list_sort` used another statement's connection

- **Found by** the tester of reuse, a model.
- **Shown:** `XX000` under four clients, or the coordinator's end.
- **Cause:** the function's bind data held the connection that bound it, and used it for each copy. The plan cache asked
  about that only for the coordinator's step.
- **Fix:** the bind data holds no connection: copies share the sort, and a call uses its executor's
  (list-sort-keeps-no-connection.patch). The plan cache's guard is gone.
- **Test:** `test_a_kept_plan_sorts_lists_on_any_connection` in tests/integration/reuse/test_kept_state.py.
