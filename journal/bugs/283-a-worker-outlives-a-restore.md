# 283. A worker that outlived a restore served the old database's files

- **Found by** the tester of the operator's tools, a model. It is the rest of bugs 11 and 12.
- **Shown:** after another database's backup was restored into the same location, a query gave the old database's row,
  and `OPTIMIZE` committed it.
- **Cause:** a worker read `database-id` only at its start. Files of earlier releases have the same IDs in every
  database, and no checksums.
- **Fix:** before it believes a replica's new process, a worker checks that the store still has that ID. Otherwise it
  ends, and its next process discards the cache.
- **Cost:** one GET for each replica that it meets. A worker without a host must be started again after a restore.
- **Test:** `test_a_worker_that_outlives_a_restore_gives_up_its_cache` in tests/integration/store/test_one_store.py.
