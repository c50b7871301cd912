# 11. After a restore, an adopted worker answered from the old database

- **Found by** the tester of the operator's tools, a model.
- **Shown:** A query gave rows that only the old prefix had.
- **Cause:** The worker outlived its supervisor with the old `--store`, and both databases numbered their files alike.
- **Fix:** A worker looks for the replicas' witnesses (bug 2), and ends if a majority's are not in its store. Its new
  supervisor starts it again with the right flags.
- **Test:** `test_an_adopted_worker_of_another_database_is_replaced` in tests/integration/store/test_one_store.py.
