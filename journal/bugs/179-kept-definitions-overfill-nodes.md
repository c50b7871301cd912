# 179. Kept definitions overfilled the nodes long before their bound

- **Found by** a tester of the fix for bug 1, a model.
- **Shown:** 8,500 comments on a table of 1,600 columns took a coordinator of 1 GB to 1.7 GB, and every statement got
  `53200`, also after a restart.
- **Cause:** the bound counted saved bytes, and in memory such a definition takes eight times as many.
- **Fix:** each column of an earlier definition counts 128 bytes more. The same loop now gets `54000` after 2,263
  comments, with the coordinator at 514 MB. Present definitions count as before, so that as many tables fit.
- **What remains:** the bound does not follow `--coordinator-memory`, so a much smaller node can still be filled.
- **Test:** `test_other_tables_are_served_at_the_bound` in tests/integration/queries/test_bound_on_definitions.py.
