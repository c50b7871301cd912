# 219. The slot of a killed proposer was served without a seal

- **Found by** the developer of the store, a model, from a tester's lead.
- **Shown:** With seals refused and all replicas killed, the restarted ones served the last slot and never sealed it.
  Its loss would have gone unnoticed until another slot followed.
- **Cause:** Only a proposer wrote seals, and a start reads slots without proposing them.
- **Fix:** A replica seals the last slot when it leaves its witness. That costs a start two more GETs.
- **Test:** `test_a_restarted_replica_seals_the_slot_of_a_killed_proposer` in tests/integration/store/test_one_store.py.
