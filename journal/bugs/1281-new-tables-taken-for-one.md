# 1281. A summary could not look up a table that was created beside its own

- **Found by** a model, when a test of bug 1280 would not fail. It was never released.
- **Shown:** create facts, a dimension and a summary over their join in one transaction, or in one message. The summary got
  the join's column as its key, and so far more cells, or was refused if it had a distinct count. No answer was wrong.
- **Cause:** a table may not look itself up, which was tested by ID. All tables of an open transaction have the ID 0.
- **Fix:** such tables are told apart by name. The planner's other comparisons of IDs only do more work for them.
- **Test:** `test_a_summary_looks_up_a_table_of_its_own_transaction` in tests/integration/derived/test_summaries.py.
