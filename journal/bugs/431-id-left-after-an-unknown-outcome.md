# 431. An ID that a `40003` left on a pooled connection skipped or blocked others' writes

- **Found by** a developer of sessions, a model, from a tester's lead. It is the rest of bug 362.
- **Shown:** as there: a write with the job's text was taken for a repeat, and others got `22023` without end.
- **Cause:** after an unknown outcome the commit may be the connection's own, so the session forgot that the ID had been
  set inside a transaction.
- **Fix:** it remembers that, and when its open tries began. If the commit began at another time, the next write gets `22023`,
  which resets the setting. So does any write that differs from the commit.
- **Left:** if the commit is its own, or was a single statement, an equal write is a repeat. Nothing tells it from the one
  that the manual asks for after a `40003`.
- **Test:** `test_an_id_that_an_unknown_outcome_left_on_a_pooled_connection_skips_no_later_write` in
  tests/integration/sessions/test_request_ids.py.
