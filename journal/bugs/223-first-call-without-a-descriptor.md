# 223. A node ended at its first call to another while it had no descriptor

- **Found by** a tester of the operator's tools, a model.
- **Shown:** With its descriptors used up by idle clients, a new coordinator ended at a read of `sys.workers`. A
  replica's restart could end any role so.
- **Cause:** An event loop opened its three descriptors at its first timer, inside a task, where an error ends the node.
- **Fix:** It opens them when it is made.
- **Test:** `test_a_first_call_ends_no_node` in tests/integration/failures/test_no_descriptors.py.
