# 2246. A replaced replica jammed its successor

- **Found** by the tester of the operator's tools, a model: with two replaced replicas still sending to a kept one, the loss
  of one new replica failed commits.
- **Cause:** there was one verdict for each index, and a message with another witness voided it.
- **Fix:** each witness has its own verdict. A look also asks who answers at the replica's address. Any other process is a
  stranger: it is not believed, and its store does not count against this node's.
- **Test:** `test_strangers_that_speak_as_replicas_hold_up_nothing` in
  tests/integration/store/test_reads_beside_a_troubled_store.py.
- **Cost:** one more round trip for each proof.
