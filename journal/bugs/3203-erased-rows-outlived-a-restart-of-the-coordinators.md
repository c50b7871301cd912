# 3203. A worker kept erased rows if the others restarted while it was away

- **Found by** the fixer of nodes, a model, from a lead.
- **Shown:** the values were still in the worker's cache 120 s after it was back.
- **Cause:** only a coordinator that had heard of a deletion told a worker that it had missed one.
- **Fix:** a coordinator says so once to each worker that started before it.
- **Wrong guess:** that restarting the coordinator shows it. It then gets the last 4,096 slots from the replicas, and hears of
  the deletion again. They must start from a checkpoint too.
- **Cost:** each start of the first coordinator has the workers compare their caches with the store.
- **Test:** the case `coordinator` of the test of erased rows in tests/integration/store/test_leftovers.py.
