# 266. Compaction failed a transaction that changed rows only later

- **Found by** the tester who recorded clients' requests, a model.
- **Shown:** `40001` on the session's own temporary table, after two `--gc-interval`s in the transaction.
- **Cause:** the inputs of a compaction were kept only from the transaction's first change of rows on.
- **Fix:** every transaction that may still write keeps them.
- **Cost:** an idle transaction again holds the inputs of later compactions in the store, unless it is `READ ONLY`
  ([neighbours.md](../neighbours.md#an-idle-transaction)).
- **Test:** `test_a_transaction_changes_files_whose_compaction_expired_while_it_idled` in
  tests/integration/writes/test_concurrent_changes.py.
