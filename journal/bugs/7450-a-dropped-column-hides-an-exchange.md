# 7450: a dropped column hides an exchange

- **Found by** the tester of publications, a model.
- **How it showed.** One side dropped a column and exchanged the values of rows that only it told apart. The other deleted one of them. `PUBLISH`
  brought that row back and deleted the other.
- **Cause.** The altered side was read in its later columns, where the exchange looked like no change.
- **Fix.** If a side is read without a column of the base, a commit that removed more rows than it visibly did puts all of its loads
  in doubt. The model now counts such an exchange as a change.
- **Cost.** After a drop, an update that leaves rows as they were may conflict as in [7241](7241-publish-refuses-a-carried-row.md). It was not timed.
- **Test.** `test_an_exchange_beside_a_dropped_column_is_a_conflict` in test_published_transactions.py.
