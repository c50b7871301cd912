# 3252. A host kept workers that were of no use

- **Found by** the tester of clients' records, a model. It was a lead before.
- **Shown:** a warehouse's only worker was cut off from just the coordinators or just the store, or its disk hung. Statements got
  `57P03` for good, beside an idle host.
- **Cause:** a claim held for as long as the replicas heard the host, and the worker had once joined.
- **Fix:** coordinators announce the workers that they cannot use, and hosts whether the store answers them. After 25 s of that, a
  host leaves the worker to one that has room and the store. So an outage that strikes all moves no cache.
- **Not chosen:** moving workers of a warehouse that other hosts serve too. Its statements succeed.
- **Cost:** each host reads one small object every 4 s. If the only coordinator reaches no host, such a worker moves to and fro
  about once a minute, and loses its cache.
- **Test:** `test_a_host_that_is_cut_off_leaves_its_worker_to_another` and the next in
  tests/integration/cluster/test_failing_hosts.py.
