# 184. A host with another `--store` kept a warehouse empty

- **Found by** a tester of the fix for bug 2, a model.
- **Shown:** a second `varve host` with a slip in its prefix was healthy, and claimed a new warehouse's worker. That
  ended as foreign, again and again.
- **Cause:** only workers proved their store to the replicas.
- **Fix:** the supervisor does so too before it announces itself, and ends with the workers' message if it is foreign.
- **Cost:** a host that starts while the store takes no writes claims nothing until it does. See
  [bug 176](176-restart-while-the-store-takes-no-write.md).
- **Test:** `test_a_host_with_another_prefix_claims_no_worker` in tests/integration/store/test_one_store.py.
