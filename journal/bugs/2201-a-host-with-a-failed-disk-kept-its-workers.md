# 2201. A host with a failed disk kept its workers

- **Found** by the tester of the core, a model: a warehouse never resumed, though another host had free slots. The tester of
  the operator's tools, a model, found it too (2245).
- **Cause:** a failed start was only logged, and a claim held for as long as its host was listed.
- **Fix:** a worker that has been started seven times in vain, or has not joined in 40 s, is given up if another host has
  room, and the host offers no slots for 30 s. That patience grows, since all hosts may be slow alike. If a step of the
  supervisor hangs for 10 s, its loop withdraws all claims and slots.
- **Test:** `test_a_host_that_cannot_start_a_worker_leaves_it_to_another` in
  tests/integration/cluster/test_failing_hosts.py.
- **Cost:** a worker that starts during a long outage of the store may move, and lose its cache. The host's `/health` still
  says nothing of this.
