# 362. An ID that a rollback left on a pooled connection skipped or blocked others' writes

- **Found by** the tester of connectors, a model. It is the rest of bug 27.
- **Shown:** a job set its ID inside the driver's transaction, met a conflict, and committed on the pool's next
  connection. Later writes on the first got `22023` without end, and one with the job's text was taken for a repeat.
- **Cause:** the setting lasts until a commit, as the manual says, and a pool only rolls back.
- **Fix:** once the transaction that set it has surely been rolled back, and another connection has committed the ID, a
  write is ambiguous. It gets `22023`, which resets the setting. So does a write that differs from an earlier commit of
  that ID.
- **Rejected:** undoing the `SET` with the rollback. A loop that sets its ID once, as the releases allow, would go on
  without one and could commit twice.
- **Left:** until the ID is committed, the connection's next write has it. Nothing tells that from the job's next try,
  which may have other statements after a conflict. The manual now shows `SET LOCAL` for pools.
- **Test:** `test_an_id_that_a_rollback_left_on_a_pooled_connection_skips_no_later_write` and the next two, in
  tests/integration/sessions/test_request_ids.py.
