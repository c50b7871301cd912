# 2701. Replicas that started in a full store never used the reserve

- **Found by** the tester of clients' records, a model.
- **Shown:** 1 KB over the quota, the cluster did not come up.
- **Cause:** only a stuck slot released it, and a starting replica must first write its witness, probes or notice.
- **Fix:** those count too.
- **Test:** `test_replicas_that_start_in_a_full_store_use_the_reserve` in tests/integration/store/test_full_store.py.
