# 202. Replicas that were paused during a take-over, and woke to a slow store, served stale reads

- **Found by** a tester of the store's fixes, a model.
- **Shown:** With a store that took 3 s to answer, an old coordinator counted 1 row after the new cluster had
  acknowledged the second.
- **Cause:** A store that was silent for 2 s renewed even a tenure that had lapsed. The new replicas listen for blind
  predecessors only until they begin to serve.
- **Fix:** Silence renews a tenure only within 4.5 s of the last renewal, before a successor's 5 s can be over. The
  tenure's own 3.5 s would let a stall of half a second, as an outage begins, end reads for all of it.
- **Cost:** A replica that is paused for more than 1.5 to 4.5 s during an outage of the store answers no reads until the
  store answers again. If a majority is, warm reads stop.
- **Test:** `test_paused_replicas_that_wake_to_a_slow_store_answer_nothing` in tests/integration/store/test_take_over.py.
