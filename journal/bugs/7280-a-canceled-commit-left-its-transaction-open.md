# A COMMIT that was canceled while it waited left its transaction open

- **Found by** the fixer of clients, a model, by reading.
- **Shown:** after the `57014` the transaction was only failed, so `ROLLBACK TO` brought its rows back for a later commit.
- **Cause:** the block ended only once the `COMMIT` had begun to run.
- **Fix:** `Session::EndBlock` ends it whatever fails the `COMMIT`, as in PostgreSQL.
- **Test:** `test_a_canceled_commit_ends_its_transaction`.
