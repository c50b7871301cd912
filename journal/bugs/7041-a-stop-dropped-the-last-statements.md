# 7041. An orderly stop dropped the last statements of the query history

- **Found by** the testers of the operator's tools and of the record, both models.
- **Shown:** `varve down` beside an open transaction lost 20 of 20 statements, and so did SIGTERM on a store that takes
  600 ms.
- **Cause:** the only save came after the drain, and got 1 s. `down` killed the coordinator after 5 s of a drain of 25
  s.
- **Fix:** from the signal on, each statement is saved as it ends, and the last save may use the drain's limit and 3 s.
  After 5 s, `down` ends the drain with SIGUSR1, and kills only 5 s later. So the coordinator also closes its lease.
  What is lost all the same is logged.
- **Cost:** while the store is away, a coordinator with unsaved statements takes 28 s to stop instead of 1 s, and `down`
  takes 10 s for it.
- **Test:** `test_down_saves_what_ended_before_it_and_what_it_cuts_off` and `test_a_stop_waits_for_a_slow_store` in
  tests/integration/store/test_query_history_under_faults.py.
