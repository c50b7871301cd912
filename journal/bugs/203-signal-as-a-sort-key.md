# 203. Sorting by `pg_cancel_backend` under a `LIMIT` ended the coordinator

- **Found by** the tester of the fixes to clients and nodes, a model.
- **Shown:** `SELECT pg_cancel_backend(1) ORDER BY 1 LIMIT 1`, from any user.
- **Cause:** The fix of bug 114 lifts such calls above the limit. A sort key cannot be lifted, so it tried again without
  end.
- **Fix:** It does nothing unless some call can be lifted.
- **Test:** `test_a_signal_may_be_a_sort_key` in tests/integration/cluster/test_truthful_reports.py.
