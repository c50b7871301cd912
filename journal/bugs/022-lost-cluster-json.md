# 22. The manual's remedy for a lost `cluster.json` stalled

- **Found by** the tester of the operator's tools, a model.
- **Shown:** with the nodes still running, `down` found no cluster, and `up --take-over` failed after 120 s.
- **Cause:** only the configuration said which nodes to stop.
- **Fix:** nodes are stopped by their locks. `down` does so before it reads the configuration, and `up` does so if there
  is none. `up` also restarts the nodes if it has to make a new secret.
- **Test:** the two tests of nodes "that have lost their configuration" in tests/integration/failures/test_lost_node_files.py.
