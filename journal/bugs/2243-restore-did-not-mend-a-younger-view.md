# 2243. `RESTORE` did not mend a younger view

- **Found by** the tester of the operator's tools, a model.
- **Shown:** a dropped column came back, but a view that was made after the restored version still got `42703`.
- **Cause:** a tie has no name for a dropped column.
- **Fix:** the view's earlier versions say which column that was, and its origin finds it among the restored ones.
- **Test:** `test_a_restore_mends_a_younger_view` in tests/integration/versions/test_what_comes_back.py.
