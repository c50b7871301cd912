# 428. A starting worker wrote the database's name into any store

- **Found by** the tester of the operator's tools, a model. It is the rest of bug 333.
- **Shown:** a worker started on the empty prefix of a restore, which was then refused as not empty. And one worker that
  was tried beside an earlier release named that store, so its later copies shared caches again, with a wrong answer.
- **Cause:** a worker drew `meta/database-id` before it had heard from any replica.
- **Fix:** if the store has no name, the worker first waits for a roster. Only a replica of this protocol that has the same
  store sends one.
- **Cost:** one GET at a worker's start. A new database's first workers set up only once a replica serves.
- **Test:** `test_a_worker_that_starts_early_leaves_the_prefix_to_the_restore` in tests/integration/store/test_backup.py.
