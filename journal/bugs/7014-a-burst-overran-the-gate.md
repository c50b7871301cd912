# A burst of known queries overran the gate

- **Found by** the tester of the checks, a model, and CI.
- **Shown:** 900 tiles took a thread each while the replicas paused for 0.3 s, and hundreds were refused.
- **Cause:** the gate followed only the warehouse's queue. A query was not in it until it had pinned its version, and did not
  count as waiting until it was planned.
- **Fix:** a query holds a `Pass` from the waiting room to `Approach`, and at most 64 exist. The gate also closes while 64 are
  being planned. The limit on passes is hard: by equal shares, ten users could have raised each other's to over 500.
- **Options:** a query that waits for an equal one's result gives its pass back, or 64 followers of a slow tile would close the
  gate. Giving it back right after the pin would miss the threads that wait for the admission's lock. **Cost:** one coordinator
  starts at most 64 queries of a warehouse in the time of one pin. If the replicas stall for over 3 s, the line now stands and is
  cut.
- **Test:** `test_a_burst_waits_without_threads_while_the_replicas_are_slow` and
  `test_queries_behind_a_busy_warehouse_wait_without_threads_and_keep_their_timeouts`, which is unchanged.
