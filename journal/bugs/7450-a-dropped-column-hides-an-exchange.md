# 7450: a dropped column hides an exchange (open)

- **Found by** the tester of publications, a model.
- **How it shows.** One side dropped a column and exchanged the values of rows that only it told apart. The other deleted one of them. `PUBLISH`
  brought that row back and deleted the other.
- **Cause.** The altered side is read in its later columns, where the exchange looks like no change.
- **Tried.** Nothing yet.
- **Test.** `test_an_exchange_beside_a_dropped_column_is_a_conflict` in test_published_transactions.py is expected to fail.
