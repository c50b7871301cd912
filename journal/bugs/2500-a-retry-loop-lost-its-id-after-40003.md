# 2500. A loop lost its ID after `40003`

- **Found by** a tester of these fixes, a model. It came from the fix of bug 2019; no release had it.
- **Shown:** psycopg set the ID once, inside its own `BEGIN`. The commit got `40003` and had succeeded. The second try
  got `25000`, which reset the ID, and the third stored the rows again.
- **Cause:** an unknown outcome counted as a rollback, and the refusal dropped the ID for any write.
- **Fix:** the session remembers the first write of its last try. That write never loses the ID: after an unknown
  outcome it is the repeat that the manual asks for, unless another connection has committed, and otherwise it is
  refused until the ID is set or reset. Only another write resets the setting.
- **Left:** after a `40003`, a pool's next client whose transaction is equal is taken for the repeat, as in bug 431.
  Nothing tells them apart.
- **Test:** `test_an_id_that_an_unknown_outcome_left_on_a_pooled_connection_skips_no_later_write` and
  `test_a_loop_that_tries_again_after_any_error_never_writes_without_its_id`, in
  tests/integration/sessions/test_request_ids.py.
