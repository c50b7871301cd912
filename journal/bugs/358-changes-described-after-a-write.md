# 358. `table_changes` with parameters could not be described after a transaction's write

- **Found by** a model, while fixing bug 354.
- **Shown:** drivers that describe a statement got `22023` for it.
- **Cause:** the present stood in for the open versions, and with staged changes that is no version.
- **Fix:** the snapshot's version stands in.
- **Test:** `test_versions_are_parameters_in_a_transaction_that_has_written` in tests/integration/versions/test_table_changes.py.
