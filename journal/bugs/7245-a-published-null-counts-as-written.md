# 7245: a NULL that another clone brought counts as written

- **Found by** the developer of the fix of [7162](7162-no-notice-of-published-rows.md), a model, by looking for the same mistake.
- **How it showed.** `PUBLISH` of a clone that had dropped a column got `40001`, if another clone had brought a row with NULL there.
- **Cause.** The row's earlier `_loaded_version` made it pass for an old row that was set to NULL.
- **Fix.** A NULL counts only if a value of the same load went in that commit. It reads the same files as before.
- **Test.** `test_a_row_that_another_clone_brought_has_not_written_a_column_in_which_it_has_null` in test_publish.py.
