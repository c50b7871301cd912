# 421. `varve up` said "ready" over an earlier release's nodes

- **Found by** the tester of the operator's tools, a model.
- **Shown:** with one replica down, the new program started that one and exited with 0, while the old release went on
  serving. With none down, it stalled for 120 s and gave a false reason.
- **Cause:** any process that held a node's lock counted as that node.
- **Fix:** a node writes its protocol into its lock file, and `up` and `node start` refuse to start nodes beside another
  protocol.
- **Rejected:** restarting them. An upgrade cannot be undone, so it should follow a backup.
- **Test:** `test_up_refuses_to_start_nodes_beside_those_of_an_earlier_release` in tests/integration/cluster/test_cli.py.
