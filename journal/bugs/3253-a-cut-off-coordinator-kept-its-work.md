# 3253. A coordinator without the store or the workers kept its clients and tables

- **Found by** the tester of clients' records, a model.
- **Shown:** it took new clients, whose scans or writes got `57P03`, and its tables were neither compacted nor summarized.
- **Cause:** only a failed disk made a coordinator give way.
- **Fix:** so do 25 s in which it lacks the store or all workers while another has both (src/placement/cut_off.h).
- **Cost:** each coordinator reads one small object every 4 s.
- **Test:** `test_a_coordinator_without_the_store_sends_clients_to_another` in tests/integration/cluster/test_failing_hosts.py,
  and for workers tests/unit/placement/cut_off_test.cpp.
