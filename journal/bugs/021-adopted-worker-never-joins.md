# 21. An adopted worker with the old secret kept its warehouse empty

- **Found by** the tester of the operator's tools, a model.
- **Shown:** after all nodes were killed and started with a new secret, queries got `57P03` while `/health` was 200.
- **Cause:** the supervisor took whoever held a worker's lock for that worker.
- **Fix:** an adopted worker that the roster has not listed within 10 s is killed and replaced. That also covers other
  replicas and another protocol, which comparing flags would not all have shown.
- **Cost:** a worker that is paused during those 10 s is replaced too.
- **Test:** `test_an_adopted_worker_with_the_old_secret_is_replaced` in tests/integration/failures/test_lost_node_files.py.
