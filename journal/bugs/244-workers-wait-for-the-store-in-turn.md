# 244. Workers waited for a silent store in turn

- **Found by** a tester, a model, as a lead; reproduced by a developer, a model.
- **Shown:** with the store paused, an `UPDATE` on four workers got `57P03` after 92 s. One request is retried for 30 s.
- **Cause:** a worker's `57P03` may be its own, so the scan tries at least three times, and up to four more workers.
- **Fix:** after the first such failure, all workers of the warehouse read one key, for up to 4 s. The scan goes on as
  before meanwhile, and ends if none gets an answer and no other worker is awaited.
- **Not chosen:** fewer tries, which would fail statements when only some workers are cut off from the store.
- **Cost:** a statement no longer outlasts an outage of 35 to 90 s, which nothing promised. A store that answers reads
  but no writes is still waited for in turn.
- **Test:** tests/integration/store/test_silent_store.py, and tests/unit/schedule/failing_scan_test.cpp.
