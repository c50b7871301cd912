# 7020: Publishing a retyped column blanked it in the rows loaded since

- **Found by** the tester who followed the manual for a retailer's week, a model.
- **How it showed.** A clone added a column, filled it, dropped the old one and renamed the new one. `PUBLISH` left NULL in the row
  that a feed had loaded meanwhile, and took back another user's correction.
- **Cause.** The table got the clone's columns first, and rows were then compared by the columns that were left.
- **Fix.** [Conflicts are judged first](../conflicts-of-a-publication.md). A value in a column that the other side has dropped is one,
  whichever side dropped it. A publication that drops a column also conflicts with any commit that races it. A notice counts the rows
  that an added column leaves at its default.
- **Cost.** A clone that drops a column cannot be published once a feed has written that column.
- **Tests.** `test_histories` and `test_a_conflict_counts_that_is_committed_while_it_runs` in test_publish.py, and test_random_repairs.py.
  Two cases of `test_histories` had expected the loss, and now expect `40001`.
