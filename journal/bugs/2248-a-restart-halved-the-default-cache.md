# 2248. A restart halved the default cache

- **Found** by the tester of the operator's tools, a model: a worker with 582 MB cached held 406 MB after a restart.
- **Cause:** its own cache counted as used room.
- **Fix:** what its folder takes is added to its share of the free room.
- **Test:** `Sizing.GivesAFullCacheItsSizeAgain` in tests/unit/cluster/host_test.cpp.
- **Cost:** a start looks at each file of the node's folder once more.
