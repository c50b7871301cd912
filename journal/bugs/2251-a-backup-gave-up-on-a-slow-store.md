# 2251. A backup gave up on a slow store

- **Found** by the tester of the operator's tools, a model: at 4 s for each request, it failed after 22 s and blamed the
  replicas.
- **Cause:** it had two pins of 10 s to prove the replicas' store and to read the log.
- **Fix:** it goes on, for up to an hour, while it is busy with a store that answers.
- **Test:** `test_a_backup_waits_for_a_slow_store` in tests/integration/store/test_reads_beside_a_troubled_store.py.
- **Cost:** none measured.
