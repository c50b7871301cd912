# 3603. A killed node's probes passed for running replicas

- **Found by** the tester of faults, a model. 0.3.0 has it.
- **Shown:** a node was killed while it started. After an orderly stop of the replicas, a take-over then waited 720 s in place of 5.
- **Cause:** its probes stayed beside the witnesses, and the take-over counted every key there.
- **Fix:** it passes over probes, as the search for a rival already did. It still deletes them.
- **Cost:** none.
- **Test:** `test_a_killed_nodes_probes_do_not_delay_a_take_over_after_an_orderly_stop` in tests/integration/store/test_take_over.py.
