# 209. An adopted worker kept the old list of replicas

- **Found by** a tester of the operator's tools, a model.
- **Shown:** One address stayed through a change of the replicas, so the worker joined. When that replica was lost,
  queries got `57P03` for good.
- **Cause:** A supervisor kept any worker that joined, whatever its flags.
- **Fix:** It compares an adopted worker's command line with the one that it would give, and drains and replaces one
  that differs.
- **Test:** `test_an_adopted_worker_gets_its_supervisor_s_new_flags` in tests/integration/failures/test_lost_folders.py.
