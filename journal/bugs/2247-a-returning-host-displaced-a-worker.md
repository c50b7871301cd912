# 2247. A returning host displaced a serving worker

- **Found** by the tester of the operator's tools, a model: for 3 s a cold namesake took the place of a warm worker.
- **Cause:** a supervisor started its recorded workers before it had a settled roster.
- **Fix:** it waits for one, unless it is the only host.
- **Test:** `test_a_host_that_returns_does_not_start_what_another_has_taken_over` in
  tests/integration/cluster/test_failing_hosts.py.
- **Cost:** a restarted host's workers start about 3 s later.
