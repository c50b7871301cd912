# 2043. `sys.queries` told a hidden value

- **Found by** the reader of the journal, a model.
- **Shown:** from an older transaction, or after a drop or a revocation, a bound user saw `files_pruned` of her queries,
  and so the greatest hidden salary.
- **Cause:** work was hidden by the tables of the reader's snapshot, but the records are of all times.
- **Fix:** a record says whether any of its statement's snapshots gave a table with a rule. One of an earlier release
  counts as if it had.
- **Test:** `test_the_work_of_a_bound_query_stays_hidden` in tests/integration/access/test_hidden_rows.py.
- **Cost:** the mark is the transaction's, so it also hides the work of its other statements.
