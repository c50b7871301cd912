# 1265. Whether a query fails can tell of hidden values

- **Found by** the reader of row policies, a model.
- **Shown:** `t JOIN mine ON bad::int = id WHERE note > 'x'` fails on the user's own table only if some file of `t` is
  left to read. That finds the greatest or least hidden value of a column by bisection, with no clock. No message quotes
  it.
- **Cause:** files are pruned, and plans made, by statistics of all rows.
- **State:** fixed as [2044](2044-failures-told-a-hidden-value.md). Withholding bounds from the optimiser is not enough: the test uses text, of which it has none.
  Leaving one file unpruned would mend this query, but estimates also choose a join's sides, and so which error comes
  first and the order of rows. A real fix lets a user's conditions prune only files with no hidden row. A store's query
  for one day would then read every day's files, far beyond 1.2 times the cost of a `WHERE`.
- **Also, by reading:** `sys.queries` shows what was pruned to a user whose only tables with policies have been dropped.
- **Test:** `test_whether_a_query_fails_tells_nothing_of_hidden_values` in tests/integration/access/test_policies.py.
